#!/usr/bin/env python3
# id: fate-6
"""`run` exits with 123 before its task has been declared, so the next command takes half-written output for healthy.

    fatewire run --fate tainted --map out:out -- job; fatewire run --map out:out -- head out

HOW=processor  the job's processor blade is killed, and `run` exits at once, half a second before the declaration
HOW=evictor    the job's evictor is killed, so the pager ends it
HOW=quota      the job passes its tenant's quota
The default tries all three. With CONTROL=1 the job dies of SIGSEGV, for which `run` does wait.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, kill, until

ROUNDS = int(os.environ.get("ROUNDS", "3"))
JOB = r"""
import os, sys
os.pwrite(os.open(sys.argv[1], os.O_RDWR), b"first half\n", 0)
data = os.urandom(12 << 20)
print("ready", flush=True)
how = sys.stdin.readline().strip()
if how == "quota":
    data = [os.urandom(1 << 20) for _ in range(400)]
os.kill(os.getpid(), 11)
"""


def evictors(run):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            status = Path(f"/proc/{pid}/status").read_text()
        except OSError:
            continue
        if "fatewire-evict" in status and f"TracerPid:\t{run}\n" in status:
            yield int(pid)


def once(rack, how, n):
    out = f"out-{how}-{n}"
    rack.fw("region", "create", out, "--size", "1MiB", "--fate", "tainted")
    job = rack.spawn(
        "run",
        "--local",
        "8MiB",
        "--fate",
        "tainted",
        "--name",
        f"job-{how}-{n}",
        "--on",
        "r0-proc0",
        "--map",
        f"{out}:{out}",
        "--",
        sys.executable,
        "-c",
        JOB,
        out,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    if job.stdout.readline() != b"ready\n":
        raise SetUpFailed(job.stderr.read())
    if how == "processor":
        kill(rack.part("r0-proc0")["pid"])
    elif how == "evictor":
        kill(next(evictors(job.pid)))
    else:
        job.stdin.write(how.encode() + b"\n")
    status = job.wait()
    listing = rack.spawn("--json", "why", "--region", out, stdout=subprocess.PIPE)
    reader = rack.fw(
        "run",
        "--local",
        "8MiB",
        "--on",
        "r0-proc1",
        "--fate",
        "tainted",
        "--map",
        f"{out}:{out}",
        "--",
        "head",
        "-n1",
        out,
        check=False,
    )
    state = json.load(listing.stdout)["state"]
    until("the taint", lambda: rack.region(out)["state"] == "tainted")
    print(
        f"{how}: the job gave {status}; next, `why` says {state}, and a reader gave {reader.returncode} with {reader.stdout!r}",
        flush=True,
    )
    rack.heal()
    return state == "healthy" or reader.returncode == 0


def test():
    with FateRack() as rack:
        rack.fw("tenant", "set", "default", "--memory", "160MiB")
        hows = (
            ["crash"] if CONTROL else [os.environ["HOW"]] if "HOW" in os.environ else ["processor", "evictor", "quota"]
        )
        bad = {how: sum(once(rack, how, n) for n in range(ROUNDS)) for how in hows}
    return any(bad.values()), f"the command after `run` saw no taint in {bad} of {ROUNDS} each"


main(test)
