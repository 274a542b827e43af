#!/usr/bin/python3
"""A program under `--local auto` fits in its host's memory, and its tenant may have little remote memory. Then it sleeps.

CONTROL=1 sets no quota."""

import sys

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

PROGRAM = """
import os, sys, time
blocks = []
for _ in range(100):
    blocks.append(os.urandom(1 << 20))
    time.sleep(0.02)
    [block[::4096] for block in blocks]
print("asleep", flush=True)
time.sleep(30)
"""

rack = Cluster()
rack.up()
if not CONTROL:
    rack("tenant", "set", "default", "--memory", "32MiB")
done = rack.attempt("run", "--local", "auto", "--", sys.executable, "-c", PROGRAM)
verdict(done.returncode, f"it ended with {done.returncode}: {done.stdout}{done.stderr}")
