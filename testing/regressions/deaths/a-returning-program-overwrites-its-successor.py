# id: fate-7 at 0ef09670
"""A program of the build farm's class holds a lock on a `--map` file, and saves its state to a mounted volume at SIGTERM. Its processor blade
pauses for 2 s, so it is declared dead. A successor takes the lock, and writes and syncs newer state. The blade returns, and the dead program's
old state replaces that. With CONTROL=1 both have the default class, whose signal is SIGKILL.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from agents import declared
from harness import CONTROL, Rack, main, need, until

KEEPER = """
import fcntl, os, signal, sys
def save(*_):
    with open("mnt/state", "w") as file:
        file.write(sys.argv[1]), file.flush(), os.fsync(file)
    print("saved", flush=True)
fcntl.flock(lock := open("lock", "r+"), fcntl.LOCK_EX)
signal.signal(signal.SIGTERM, save)
save()
sys.argv[1] == "old" and signal.pause()
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec((Path(os.environ["FATEWIRE_SRC"]) / "examples/build-farm.toml").read_text())
        rack("region", "create", "lock", "--size", "1MiB"), rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--on", "r0-proc1")
        run = "run", "--local", "64MiB", "--fate", "mirrored" if CONTROL else "build-job", "--map", "lock:lock"
        keeper = lambda name, blade: (*run, "--name", name, "--on", blade, "--", "/usr/bin/python3", "-c", KEEPER, name)
        old = rack.launch(*rack.argv(*keeper("old", "r0-proc0")), cwd=rack.root, stdout=subprocess.PIPE, text=True)
        need(old.stdout.readline() == "saved\n", "the program did not start")
        rack.signal(signal.SIGSTOP, "r0-proc0")
        paused = time.time()
        until("the declaration", lambda: declared(rack, "old"))
        need(rack(*keeper("new", "r0-proc1"), cwd=rack.root) == "saved", "the successor did not save")
        time.sleep(max(0, paused + 2 - time.time()))
        rack.signal(signal.SIGCONT, "r0-proc0")
        said = old.communicate(timeout=30)[0].strip()
        state = (rack.root / "mnt/state").read_text()
    return state != "new", f"the successor synced 'new'; the program that had been declared dead then said {said!r}, and the file has {state!r}"


main(test)
