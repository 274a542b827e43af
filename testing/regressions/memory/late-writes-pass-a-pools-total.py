# expected to fail: While the rack answers evictions late, each pager that evicts keeps a few MiB of copies, which can pass a full pool's total until it has made room for them.
# race: it depends on how many writes each has begun
"""Six programs have filled floors that add up to their pool, and grow while a memory blade is paused. CONTROL=1 pauses nothing."""

import signal
import time

from harness import CONTROL, cgroup, main
from holder import hold, pooled_rack
from small_host import start_runs_in, unreclaimable_mib


def test():
    with cgroup("memory") as group, pooled_rack("--local-pool", "120MiB") as rack:
        start_runs_in(group, rack)
        runs = [hold(rack, f"job{number}", "20MiB..", 24) for number in range(6)]
        if not CONTROL:
            rack.signal(signal.SIGSTOP, "r0-mem0")
        for run in runs:
            print(20, file=run.stdin, flush=True)
        peak = max(time.sleep(0.01) or unreclaimable_mib(group) for _ in range(100))
        rack.signal(signal.SIGCONT, "r0-mem0")
        return peak > 120, f"they had {peak:.1f} MiB of 120"


main(test)
