#!/usr/bin/env python3
# id: fate-7
"""A program ends cleanly because its mount has died, and its half-written output stays healthy.

The program copies a file from a mount to a taintable region, in the way of `cat file | filter > out`: it stops at the
first read that fails, and its status is 0. The mount dies half-way. `what-if` says that the program fails and that the
region is tainted. Only an end with a non-zero status waits to see whether the mount has outlived it.

HOW=processor  the mount's processor blade is killed
HOW=mount      the mount's process is killed
STATUS=1 makes the program exit with 1, under fails_on = "crash" (known bug K25).
With CONTROL=1 the program lingers for 2 s after the failed read.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, kill, until

ROUNDS, STATUS = int(os.environ.get("ROUNDS", "1" if CONTROL else "5")), os.environ.get("STATUS", "0")
SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
static char page[4096] __attribute__((aligned(4096)));
int main(int argc, char **argv) {
    int in = open(argv[1], O_RDONLY | O_DIRECT), out = open(argv[2], O_WRONLY);
    if (in < 0 || write(out, "first half\n", 11) != 11 || write(1, "ready\n", 6) != 6) return 9;
    while (pread(in, page, 4096, 0) > 0) {}
    sleep(atoi(argv[4]));
    return atoi(argv[3]);
}
"""


def once(rack, how, n):
    name = f"{how}-{n}"
    place, out = rack.path("mnt-" + name), "out-" + name
    rack.fw("volume", "create", "vol-" + name, "--size", "32MiB")
    rack.fw("region", "create", out, "--size", "1MiB", "--fate", "tainted")
    rack.fw("volume", "mount", "vol-" + name, place, "--name", "mount-" + name, "--on", "r0-proc0")
    Path(place + "/input").write_bytes(bytes(8192))
    job = rack.spawn(
        "run",
        "--local",
        "16MiB",
        "--name",
        "job-" + name,
        "--on",
        "r0-proc1",
        "--map",
        f"{out}:{out}",
        "--",
        rack.path("copy"),
        place + "/input",
        out,
        STATUS,
        2 * CONTROL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    if job.stdout.readline() != b"ready\n":
        raise SetUpFailed(job.stderr.read())
    said = rack.json("what-if", "--task", "mount-" + name)
    if out not in said["regions"]:
        raise SetUpFailed(f"what-if says {said}")
    kill(rack.part("r0-proc0")["pid"] if how == "processor" else rack.task("mount-" + name)["pid"])
    status = job.wait(30)
    until("the mount's declaration", lambda: rack.task("mount-" + name)["state"] == "failed")
    time.sleep(0.2)
    state = rack.region(out)["state"]
    print(f"{how}: the mount failed; the job gave {status}; its output is {state}", flush=True)
    rack.heal()
    return state != "tainted"


def test():
    with FateRack() as rack:
        subprocess.run(["cc", "-O1", "-xc", "-o", rack.path("copy"), "-"], input=SOURCE, text=True, check=True)
        hows = [os.environ["HOW"]] if "HOW" in os.environ else ["processor", "mount"]
        bad = {how: sum(once(rack, how, n) for n in range(ROUNDS)) for how in hows}
    return any(bad.values()), f"the output stayed healthy after the mount's death in {bad} of {ROUNDS} each"


main(test)
