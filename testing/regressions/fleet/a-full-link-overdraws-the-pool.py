"""Six programs of 192 MiB share a pool of 256 MiB, on a host whose link to the switch carries 100 Mbit/s. Nothing fails, and the rack refuses nothing.
What the programs hold must stay within the pool. CONTROL=1 leaves the link as it is.

Promise: docs/pool.md, "Memory is granted only once its last holder has really given it back. Only memory that cannot be paged can pass it". This is K47, by plain use.
"""
# id: fleet-2 at 27a980e6

import time

from harness import CONTROL, MIB, PIPED, SpreadRack, inside, main, need, read_proc, sh, until
from harness.namespaces import is_healthy

POOL_MIB, TASKS = 256, 6
SHARES = {
    "p": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { processors = 1 }',
    "a": "racks.0 = { switches = 2, memory = 2 }",
}


def resident_mib(rack):
    """The kernel's count of the programs' anonymous memory, without their pagers."""
    statuses = [read_proc(it["pid"], "status") for it in rack.rows("tasks") if it["pid"]]
    return sum(int(it.split("RssAnon:")[1].split()[0]) for it in statuses if "RssAnon:" in it) >> 10


def test():
    with SpreadRack(SHARES, f'pipelines = 1\nround_trip = "10ms"\nlocal_pool = "{POOL_MIB}MiB"') as rack:
        until("a healthy rack", lambda: is_healthy(rack.status()))
        program = rack.build("churn.c")
        for place, device in [] if CONTROL else [("p", "wire"), ("hub", "to-p")]:
            sh(*inside(place, "tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", "100mbit", "burst", "96k", "limit", "4m"))
        runs = [rack.launch(*rack.argv("run", "--local", "16MiB..", "--", program, 192, 8), **PIPED) for _ in range(TASKS)]
        held = resident = 0
        for _ in range(30 if CONTROL else 60):
            time.sleep(1)
            pool = rack.json("pool")
            held, resident = max(held, pool["held_bytes"] // MIB), max(resident, resident_mib(rack))
            if resident > POOL_MIB * 1.05:
                break
        need(all(it.poll() is None for it in runs), "a program has ended")
        return resident > POOL_MIB * 1.05, f"in a pool of {POOL_MIB} MiB, the tasks held {held} MiB, and their programs really had {resident} MiB"


main(test)
