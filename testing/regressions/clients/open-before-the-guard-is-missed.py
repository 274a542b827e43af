#!/usr/bin/python3
# id: access-9
"""A program under `run` that opens its file just as a mount comes back does not depend on it, and outlives its next failure on stale data.

The program starts while the mount is down, and tries `open` every millisecond. CONTROL=1 has it open the file once more, a second later."""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, say, sh, until
from regressions.clients.area import main_with_rack

READER = r"""
import mmap, os, sys, time
print("trying", flush=True)
sys.stdin.readline()
while True:
    try:
        fd = os.open("m/file", os.O_RDONLY)
        break
    except OSError:
        time.sleep(0.001)
time.sleep(1)
if sys.argv[1] == "1":
    os.open("m/file", os.O_RDONLY)
data = mmap.mmap(fd, 3, prot=mmap.PROT_READ)
print(data[:3].decode(), flush=True)
sys.stdin.readline()
print(data[:3].decode(), flush=True)
"""


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", rack.path("m"), "m", "--fate", "service")
    write = lambda text: sh("sh", "-ec", f"echo {text} 1<> m/file; sync -f m")

    def kill():
        old = rack.task("m")
        os.kill(old["pid"], signal.SIGKILL)
        is_new = lambda: rack.task("m")["id"] != old["id"]
        answers = lambda: sh("cat", "m/file", check=False).returncode == 0
        until("the failure", lambda: not answers() or is_new(), 10)
        return lambda: until("the restart", lambda: is_new() and answers(), 30)

    for attempt in range(3):
        write("one")
        reader = subprocess.Popen(
            [
                FATEWIRE,
                "run",
                "--local",
                "64MiB",
                "--name",
                f"reader{attempt}",
                "--",
                sys.executable,
                "-c",
                READER,
                str(int(CONTROL)),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        reader.stdout.readline()
        back = kill()
        reader.stdin.write("go\n")
        back()
        if reader.stdout.readline() != "one\n":
            raise SetUpFailed("the reader did not open its file")
        listed = f"reader{attempt}" in rack.fw("what-if", "--task", "m").stdout
        kill()()
        write("two")
        said = reader.communicate("go\n")[0].strip()
        say(
            f"what-if lists it: {listed}; after the mount's failure and an fsynced 'two', it read {said!r} and gave {reader.returncode}"
        )
        if reader.returncode != 123:
            return True, "the program outlived its mount"
    return False, "the program failed with its mount"


main_with_rack(body)
