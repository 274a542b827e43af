#!/usr/bin/python3
"""A program under `--local auto` sleeps until most of its tenant's remote memory is used. Then it grows fast, and reads everything.
Its host has room for all of it.

CONTROL=1 sets no quota."""

import sys

from harness import CONTROL, verdict
from regressions.operator.area import Cluster

PROGRAM = """
import os, time
blocks = []
for _ in range(100):
    blocks.append(os.urandom(1 << 20))
    time.sleep(0.02)
    [block[::4096] for block in blocks]
time.sleep(20)
print("awake", flush=True)
for _ in range(60):
    blocks.append(os.urandom(1 << 20))
print("grown", flush=True)
[block[::4096] for block in blocks]
"""

rack = Cluster()
rack.up()
if not CONTROL:
    rack("tenant", "set", "default", "--memory", "32MiB")
done = rack.attempt("run", "--local", "auto", "--", sys.executable, "-c", PROGRAM)
verdict(done.returncode, f"it ended with {done.returncode} after {done.stdout.split()}: {done.stderr}")
