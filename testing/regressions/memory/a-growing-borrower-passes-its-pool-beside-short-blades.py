"""A program grows to 430 MiB in a pool of 200. Its memory blades have a host of 160 MiB (a cgroup), and take about 20.
It may be ended, but must not pass the pool by a quarter. CONTROL=1 gives the blades room."""

from harness import CONTROL, MIB, cgroup, main, wait
from holder import hold, pooled_rack
from small_host import confine


def test():
    with cgroup("memory") as host, pooled_rack("--local-pool", "200MiB") as rack:
        confine(host, 2048 if CONTROL else 160, rack, "r0-mem0", "r0-mem1")
        run = hold(rack, "grower", "16MiB..", 130)
        print(300, file=run.stdin, flush=True)
        local = lambda: ((rack.task("grower") or {}).get("local_bytes") or 0) // MIB
        wait(lambda: local() > 250 or run.poll() is not None, 15)
        return local() > 250, f"it has {local()} MiB in a pool of 200"


main(test)
