"""Four programs grow to 400 MiB each in a pool of 200 MiB, while the rack takes no more of their pages: their tenant's quota of remote
memory is full. They may wait or be ended, but neither their grants nor their memory may pass the pool's size.
MODE=majority pauses two controller replicas instead, and MODE=short has short memory blades. CONTROL=1 has none of these.

The promise (docs/pool.md): "In a pool of a set size, what tasks are granted never adds up to more than that", and only memory that cannot be
paged can pass it. This is K47.
"""
# id: pool-1 at 27a980e6
# variants: MODE=majority MODE=short

import json
import signal
import time

from harness import CONTROL, MIB, MODE, cgroup, finish, main, need, until
from pooled import pooled_rack, weighed

POOL_MIB, TASKS, ROUNDS = 200, 4, 5


def granted_mib(rack):
    listing = rack.attempt("--json", "pool", timeout=1)
    tasks = json.loads(listing.stdout)["tasks"] if listing.returncode == 0 else []
    return sum(it["local_floor_bytes"] + it["loan_bytes"] for it in tasks) // MIB


def play(rack, program):
    """Returns the most that was granted."""
    runs, granted = [rack.run("16MiB..", program, 400, 1, 2, 0, 60) for _ in range(TASKS)], 0
    until("the tasks to start", lambda: sum(it["state"] == "running" for it in rack.rows("tasks")) == TASKS)
    paused = ["ctl0", "ctl1"] if MODE == "majority" and not CONTROL else []
    rack.signal(signal.SIGSTOP, *paused)
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline and any(run.poll() is None for run in runs):
        granted = max(granted, 0 if paused else granted_mib(rack))
        time.sleep(0.2)
    rack.signal(signal.SIGCONT, *paused)
    for run in runs:
        run.terminate()
        need("WRONG" not in finish(run, 30)[1], "a page was wrong")
    return granted


def test():
    with cgroup("memory") as blades, pooled_rack(f"{POOL_MIB}MiB") as rack, weighed(rack) as scale:
        program, granted = rack.build("tenant.c"), 0
        if MODE == "short" and not CONTROL:
            (blades / ("memory.max" if (blades / "memory.max").exists() else "memory.limit_in_bytes")).write_text(str(256 * MIB))
            for blade in "r0-mem0", "r0-mem1":
                (blades / "cgroup.procs").write_text(str(rack.pid(blade)))
        elif MODE != "majority" and not CONTROL:
            rack("tenant", "set", "default", "--memory", "96MiB")
        for _ in range(ROUNDS):
            granted = max(granted, play(rack, program))
            # Each task may have 2 MiB beyond its cap, and a little more between two measurements.
            if is_passed := granted > POOL_MIB + 4 * TASKS or scale.peak > POOL_MIB * 1.2:
                break
        return is_passed, f"in a pool of {POOL_MIB} MiB, the tasks were granted {granted} MiB and really had {scale.peak} MiB"


main(test)
