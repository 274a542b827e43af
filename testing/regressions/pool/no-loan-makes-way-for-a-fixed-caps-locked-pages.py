"""A borrower has all that a pool of 200 MiB can lend. A task with a fixed cap of 16 MiB then locks 120 MiB. The loan must shrink by as much.
CONTROL=1 gives that task the range `16MiB..`.

The promise (docs/pool.md): "Only memory that cannot be paged can pass it, and others' loans then make way", and "a fixed cap counts as a floor".
"""
# id: pool-11 at 27a980e6

from harness import CONTROL, main, need, wait
from pooled import grow, holder, pooled_rack, weighed


def test():
    with pooled_rack("200MiB") as rack, weighed(rack) as scale:
        need(grow(holder(rack, "batch", "16MiB..", "random"), 250) is None, "the borrower was ended")
        need(grow(holder(rack, "vault", "16MiB.." if CONTROL else "16MiB", "locked"), 120) is None, "the other task was ended")
        fits = wait(lambda: scale.mib() <= 210, 10)
        return not fits, f"the tasks have {scale.mib()} MiB in a pool of 200, with a loan of {rack.task('batch')['loan_bytes'] >> 20} MiB"


main(test)
