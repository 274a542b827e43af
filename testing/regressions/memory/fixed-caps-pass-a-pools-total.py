"""Ten programs have fixed caps that add up to their pool, and outgrow them. By the kernel's count they must fit in it, with their pagers and guards.
CONTROL=1 starts seven."""

from harness import CONTROL, cgroup, main, wait
from holder import hold, pooled_rack
from small_host import start_runs_in, unreclaimable_mib


def test():
    with cgroup("memory") as group, pooled_rack("--local-pool", "120MiB") as rack:
        start_runs_in(group, rack)
        for number in range(7 if CONTROL else 10):
            hold(rack, f"job{number}", "12MiB", 16)
        # The last one may still have late writes.
        fits = wait(lambda: unreclaimable_mib(group) <= 120, 10)
        return not fits, f"they have {unreclaimable_mib(group):.1f} MiB of 120"


main(test)
