#!/usr/bin/env python3
"""A task makes and ends threads while no signal can be queued for its porter, as when another of root's processes has filled
the queue. With CONTROL=1 the porter keeps its limit."""

import resource
import sys
from subprocess import PIPE

from harness import CONTROL, main, need
from regressions.gate.area import GateRack, porter_of_only_task

PROGRAM = """
import sys, threading
memory = bytearray(b"x") * (32 << 20)
print("ready", flush=True)
sys.stdin.readline()
for _ in range(200):
    thread = threading.Thread()
    thread.start()
    thread.join()
print("done")
"""


def test():
    with GateRack() as rack:
        run = rack.run("32MiB", sys.executable, "-c", PROGRAM, stdin=PIPE)
        need(run.stdout.readline() == "ready\n", "the program did not start")
        if not CONTROL:
            resource.prlimit(porter_of_only_task(rack.parts()["r0-proc0"][1])[0], resource.RLIMIT_SIGPENDING, (0, 0))
        said = run.communicate("\n", timeout=60)[0]
        return (run.returncode, said) != (0, "done\n"), f"it ended with {run.returncode}: {said}"


main(test)
