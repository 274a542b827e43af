"""A processor blade is in a cgroup of 600 MiB, so `fatewire pool` shows a pool of about 450 MiB. Four services queue for 300 MiB each.
Only one may start. CONTROL=1 gives the pool that size with `--local-pool`, and has no limit.

The promise (docs/pool.md): `--queue` "starts a batch job only once the pool has room", and a pool of the size `host` has what is available
"in the blade's cgroup for the tasks in that". All four start at once, as they do under a tenant's local quota or a blade's capacity.
"""
# id: pool-5 at 27a980e6

import time

from harness import CONTROL, MIB, cgroup, main, until
from pooled import pooled_rack


def test():
    with cgroup("memory") as host, pooled_rack("450MiB" if CONTROL else "host") as rack:
        if not CONTROL:
            (host / ("memory.max" if (host / "memory.max").exists() else "memory.limit_in_bytes")).write_text(str(600 * MIB))
            (host / "cgroup.procs").write_text(str(rack.pid("r0-proc0")))
        until("the pool's size", lambda: rack.json("pool")["size_bytes"] < 600 * MIB)
        for job in range(4):
            rack("run", "--detach", "--local", "8MiB..", "--queue", "300MiB", "--", "sh", "-c", f"touch {rack.root}/job{job}; sleep 100")
        time.sleep(1)
        started, size = len(list(rack.root.glob("job?"))), rack.json("pool")["size_bytes"] // MIB
        return started > 1, f"{started} jobs that had queued for 300 MiB each run in a pool of {size} MiB"


main(test)
