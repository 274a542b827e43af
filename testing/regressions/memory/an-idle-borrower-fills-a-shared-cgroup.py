"""Two `run`s share a cgroup of 200 MiB. The first has a floor of 16 MiB, borrows 140 and sleeps. The second then fills its floor of 100 MiB.
CONTROL=1 gives the first a fixed cap."""

import time

from harness import CONTROL, cgroup, main
from holder import grow, hold, pooled_rack, start
from small_host import confine, kills, start_runs_in


def test():
    with cgroup("memory") as group, pooled_rack() as rack:
        confine(group, 200, rack)
        start_runs_in(group, rack)
        hold(rack, "borrower", "16MiB" if CONTROL else "16MiB..", 140)
        time.sleep(1.5)
        grow(start(rack, "cache", "100MiB.."), 85)
        return kills(group) > 0, f"the kernel killed {kills(group)} processes"


main(test)
