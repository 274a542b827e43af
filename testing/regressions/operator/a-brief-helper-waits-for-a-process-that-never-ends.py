#!/usr/bin/python3
"""A task has a busy process that outgrows the cap, as a server may. Beside it, a helper with 12 MiB needs a moment's work,
and has ten seconds.

CONTROL=1 lets the older process sleep."""

import sys

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster

SERVER = f"""
import os, random, time
data = bytearray(os.urandom(100 << 20))
print(flush=True)
time.sleep({600 * CONTROL})
while True:
    data[random.randrange(len(data))] ^= sum(range(200)) & 1
"""
BOTH = f"""
import subprocess, sys, time
server = subprocess.Popen([sys.executable, "-c", {SERVER!r}], stdout=subprocess.PIPE)
server.stdout.readline()
time.sleep(1)
status = subprocess.call(["timeout", "-s", "KILL", "10", sys.executable, "-c", "data = b'x' * (12 << 20)"])
server.kill()
print(status)
"""

rack = Cluster()
rack.up()
status = rack.attempt("run", "--local", "64MiB", "--", sys.executable, "-c", BOTH).stdout.strip()
verdict(need(status, "the helper's status") != "0", f"the helper ended with {status}")
