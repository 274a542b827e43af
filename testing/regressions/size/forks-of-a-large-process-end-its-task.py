"""Threads of a large process fork at the same time. The task must go on, though the last waits for longer than the gate holds a call.

The program has written one page in each 2 MiB of 128 GiB, so a fork takes about half a second, as it does with 50 GiB of
dense memory. 64 threads each call `_Fork` once, and each child runs /bin/true. No part fails, and nothing holds the pager.
REALLOC=1 adds a thread that moves memory. CONTROL=1 calls `fork`, which glibc makes take turns. The test needs the gate.
"""
# id: size-4 at 27a980e6
# variants: REALLOC=1

import os

from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        environment = rack.env | ({} if CONTROL else {"RAW": "1"})
        program = rack.build("forkers.c"), 65536, 512, os.environ.get("THREADS", "64"), 1
        done = rack.attempt("run", "--local", "512MiB", "--", *program, env=environment, timeout=110)
        return (done.returncode, done.stdout) != (0, "right\n"), f"status {done.returncode}: {done.stdout}{done.stderr.splitlines()[-1:]}"


main(test)
