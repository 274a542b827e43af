"""A program writes to every other page of a table, which takes 180 MiB, under `--memory-max 256MiB`. Natively it runs under that limit, with
70 MiB to spare. Nothing else runs, and the task must not be ended. CONTROL=1 writes as many adjacent pages.

The promise (docs/sizing.md): `--memory-max` "counts each of the program's pages once", and ends a task that takes more. A container's limit
is enforced by the same count. A table that is a third full at random is ended too, though less often.
"""
# id: pool-8 at 27a980e6

import sys

from harness import CONTROL, finish, main, need
from pooled import fits_natively, pooled_rack

PROGRAM = """
import mmap, sys, time
step = int(sys.argv[1]) * 4096
table = mmap.mmap(-1, 180 * 256 * step, flags=mmap.MAP_PRIVATE)
table.madvise(mmap.MADV_NOHUGEPAGE)
for offset in range(0, len(table), step):
    table[offset] = 1
time.sleep(2)
print(sum(table[::step]))
"""


def test():
    with pooled_rack("1000MiB") as rack:
        command = sys.executable, "-c", PROGRAM, 1 if CONTROL else 2
        need(fits_natively(rack, 256, *command), "it does not fit natively")
        caps = ["256MiB", "16MiB.."] * 3
        ends = [finish(rack.run(cap, *command, options=["--memory-max", "256MiB"]), 60) for cap in caps]
        odd = [end for end in ends if end != (0, str(180 * 256))]
        return odd, f"{len(odd)} of {len(ends)} runs were ended: {odd[:1]}"


main(test)
