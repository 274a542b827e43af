#!/usr/bin/python3
"""A program pages on two cores that others keep full. Its pager's threads must join its pipeline on one core, and the
program must keep both. Without that, each step of a miss waits for a turn on another core. CONTROL=1 checks only the program.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import Cluster, wait

PROGRAM = """import os, select, sys, zlib
cores, kept = os.sched_getaffinity(0), [os.urandom(1 << 20) for _ in range(24)]
sums = [zlib.crc32(it) for it in kept]
while not select.select([sys.stdin], [], [], 0)[0]:
    for it, sum in zip(kept, sums):
        assert zlib.crc32(it) == sum and os.sched_getaffinity(0) == cores
print(len(cores))
"""

cores = sorted(os.sched_getaffinity(0))[:2]
need(len(cores) == 2, "this needs two cores")
os.sched_setaffinity(0, cores)
c = Cluster()
c.up("--processors", 1, "--memory", 4, "--storage", 0, "--pipelines", 2)
argv = c.argv("run", "--local", "16MiB", "--", sys.executable, "-c", PROGRAM)
run = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
on_exit(run.kill)
for core in cores:
    on_exit(subprocess.Popen(["taskset", "-c", str(core), "nice", "sh", "-c", "while :; do :; done"]).kill)


def is_home():
    found = {}
    for thread in Path(f"/proc/{run.pid}/task").iterdir():
        try:
            found[(thread / "comm").read_text().strip()] = os.sched_getaffinity(int(thread.name))
        except OSError:
            pass
    return len(found.get("server", ())) == 1 and found["server"] == found.get("reclaimer")


came = CONTROL or wait(is_home, 60)
said = run.communicate("\n", timeout=200)[0].strip()
verdict(not came or said != "2", f"the pager {'came' if came else 'never came'} to one core, and the program has {said}")
