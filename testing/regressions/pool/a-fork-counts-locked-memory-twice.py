"""A program locks its memory, as servers that hold secrets or must not stall do, fills 180 MiB, and forks a child that only sleeps.
It has `--memory-max 256MiB`, and natively it runs under that limit. The task must not be ended. CONTROL=1 locks nothing.

The promises: "`--memory-max` counts each of the program's pages once" (docs/sizing.md), and "a page that processes share since a fork is
charged once" (docs/local-memory.md). A container's limit is enforced by the same count.
"""
# id: pool-9 at 27a980e6

import sys

from harness import CONTROL, finish, main, need
from pooled import fits_natively, pooled_rack

PROGRAM = """
import ctypes, os, sys, time
assert sys.argv[1] == "unlocked" or ctypes.CDLL(None).mlockall(3) == 0
data = [os.urandom(1 << 20) for _ in range(180)]
time.sleep(2.5)
if not os.fork():
    time.sleep(3)
    os._exit(0)
print(os.wait()[1])
"""


def test():
    with pooled_rack("1000MiB") as rack:
        command = sys.executable, "-c", PROGRAM, "unlocked" if CONTROL else "locked"
        need(fits_natively(rack, 256, *command), "it does not fit natively")
        ends = [finish(rack.run(cap, *command, options=["--memory-max", "256MiB"]), 60) for cap in ["256MiB", "64MiB", "16MiB.."]]
        odd = [end for end in ends if end != (0, "0")]
        return odd, f"{len(odd)} of {len(ends)} runs were ended: {odd[:1]}"


main(test)
