#!/usr/bin/python3
# id: access-2
"""Removing or replacing the empty file that `run --map` leaves at PATH takes the map away from the running task, silently.

Case "rm": a clean-up outside the task removes the empty file. The task's next open, write and fsync succeed, into a local file,
and it ends with 0. Case "mv": a file is renamed to PATH outside, and the task reads that in place of the volume.
CONTROL=1 leaves the file alone."""

import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, say, sh
from regressions.clients.area import main_with_rack


def job(rack, volume, script, outside):
    task = subprocess.Popen(
        [
            FATEWIRE,
            "run",
            "--local",
            "32MiB",
            "--map",
            f"{volume}:{volume}.out",
            "--",
            "sh",
            "-ec",
            f"printf old | dd of={volume}.out conv=fsync status=none; echo ready; read go; {script}",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if task.stdout.readline() != "ready\n":
        raise SetUpFailed("the job did not start")
    if not CONTROL:
        outside()
    said = task.communicate("go\n", timeout=20)[0]
    return task.returncode, said


def body(rack):
    rack.up()
    bad = []
    for name in "ab":
        rack.fw("volume", "create", name, "--size", "1MiB")
    status, _ = job(
        rack,
        "a",
        "printf new | dd of=a.out conv=fsync status=none",
        lambda: sh("find", ".", "-maxdepth", "1", "-type", "f", "-empty", "-delete"),
    )
    held = rack.fw("run", "--local", "32MiB", "--map", "a:check", "--", "head", "-c3", "check").stdout
    say(f"rm: the job fsynced 'new' and gave {status}; the volume holds {held!r}")
    if status == 0 and held != "new":
        bad.append("an fsynced write never reached the volume")
    status, said = job(rack, "b", "head -c3 b.out", lambda: sh("sh", "-c", "printf xyz > other; mv other b.out"))
    say(f"mv: the job gave {status} and read {said!r}; the volume holds 'old'")
    if status == 0 and said != "old":
        bad.append("a read gave bytes that were never on the volume")
    return bool(bad), "; ".join(bad) or "the task kept its mapped file"


main_with_rack(body)
