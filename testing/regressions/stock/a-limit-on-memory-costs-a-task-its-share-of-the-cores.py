"""Under cgroup v2, two services each have a busy process for each core. One has `--memory-max` and no weight, and the other has
`--cpu-weight 100`. On two cores the first should get twice the time of the second. CONTROL=1 gives the first no `--memory-max`.

Promise (docs/sizing.md): a task without a weight counts as 100 for each busy thread.
"""
# id: stock-7 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

import os
import time

from harness import CONTROL, children, main, read_proc, until
from swapping import rack_in_a_unit

CORES = os.cpu_count()
SPIN = f"for _ in $(seq {CORES}); do while :; do :; done & done; echo ready; wait"


def test():
    with rack_in_a_unit() as rack:
        for name, options in ("weighted", ["--cpu-weight", 100]), ("plain", [] if CONTROL else ["--memory-max", "256MiB"]):
            rack("run", "--detach", "--local", "64MiB", "--name", name, *options, "--", "sh", "-c", f"until [ -e {rack.path('go')} ]; do sleep 0.1; done; {SPIN}")
        pids = [rack.task(name)["pid"] for name in ("plain", "weighted")]
        (rack.root / "go").touch()
        until("the loops", lambda: all("ready" in rack("logs", name) for name in ("plain", "weighted")))
        spent = lambda: [sum(int(read_proc(it, "schedstat").split()[0]) for it in children(pid)) for pid in pids]
        before = spent()
        time.sleep(3)
        plain, weighted = (new - old for old, new in zip(before, spent(), strict=True))
        ratio = plain / weighted
        return ratio < (CORES + 1) / 2, f"with {CORES} busy processes each, the task without a weight got {ratio:.2f} times the other's time"


main(test)
