#!/usr/bin/python3
# id: access-12
"""Once `run` has forwarded a signal, a later death by that signal counts as clean, and half-written output stays healthy.

A job handles one SIGTERM that was sent to `run`. Later it is halfway through its output when something else (earlyoom, say) sends SIGTERM
straight to it. CONTROL=1 leaves the first signal out."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE
from regressions.clients.area import main_with_rack

JOB = r"""
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
print(os.getpid(), flush=True)
sys.stdin.readline()
signal.signal(signal.SIGTERM, signal.SIG_DFL)
os.write(os.open("out", os.O_WRONLY), b"half")
print(flush=True)
time.sleep(30)
"""


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.output]\ntaintable = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("region", "create", "out", "--size", "1MiB", "--fate", "output")
    job = subprocess.Popen(
        [FATEWIRE, "run", "--local", "64MiB", "--map", "out:out", "--", sys.executable, "-c", JOB],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    pid = int(job.stdout.readline())
    CONTROL or job.terminate()
    time.sleep(2)
    job.stdin.write(b"\n")
    job.stdout.readline()
    os.kill(pid, signal.SIGTERM)
    job.wait(20)
    time.sleep(0.5)
    read = rack.fw("run", "--local", "16MiB", "--map", "out:out", "--", "head", "-c4", "out", check=False)
    return read.stdout == "half", f"the next job read {read.stdout!r} and gave {read.returncode}"


main_with_rack(body)
