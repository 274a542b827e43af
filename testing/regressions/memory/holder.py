"""What the scripts about a host's pool share: a rack, and a program that holds memory."""

import subprocess
import sys

from harness import PagingRack, need

# It takes as many more MiB as each line of its input says, and then prints "held".
PROGRAM = """
import os, sys
blocks = []
for line in sys.stdin:
    blocks += [os.urandom(1 << 20) for _ in range(int(line))]
    print("held", flush=True)
"""


def pooled_rack(*options):
    return PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1, *options)


def grow(run, mib):
    """Returns whether the program has lived to hold that much more."""
    print(mib, file=run.stdin, flush=True)
    return any(line == "held\n" for line in run.stdout)


def start(rack, name, cap, *options):
    return rack.run(cap, sys.executable, "-c", PROGRAM, options=["--name", name, *options], stdin=subprocess.PIPE)


def hold(rack, name, cap, mib):
    run = start(rack, name, cap)
    need(grow(run, mib), f"{name} did not start")
    return run


def await_waiting(run):
    need(any("is waiting" in line for line in run.stdout), "the task did not wait for its floor")
