"""A processor blade that runs out of descriptors for a moment must not take the host's other blades for dead.

Promise: "In a pool of a set size, what tasks are granted never adds up to more than that" (docs/pool.md).

A task on r0-proc0 borrows most of a pool of 128 MiB. For two seconds r0-proc1 can open no file. A second task must
not then be lent the same memory.

CONTROL=1 leaves the limit alone."""
# id: ops-6 at 27a980e6

import resource
import sys
import time

from harness import CONTROL, MIB, Rack, main, until

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1, "--local-pool", "128MiB"
BORROWER = """
import time
heap = bytearray(b"x") * (100 << 20)
while True:
    for at in range(0, len(heap), 4096):
        heap[at] ^= 1
    time.sleep(0.05)
"""


def test():
    with Rack(*SHAPE) as rack:

        def borrow(name, blade):
            rack("run", "--detach", "--name", name, "--on", blade, "--local", "16MiB..", "--", sys.executable, "-c", BORROWER)

        def granted():
            return sum(it["local_limit_bytes"] for it in rack.json("pool")["tasks"]) // MIB

        borrow("first", "r0-proc0")
        until("its loan", lambda: granted() > 100)
        pid = rack.pid("r0-proc1")
        soft, hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft if CONTROL else 3, hard))
        time.sleep(2)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, hard))
        borrow("second", "r0-proc1")
        time.sleep(3)
        least = min(time.sleep(0.5) or granted() for _ in range(6))
        return least > 136, f"for 3 s the tasks' caps added up to at least {least} MiB, in a pool of 128"


main(test)
