"""A host of 1 GiB (a cgroup) has the default pool. A cache is admitted with a floor of 400 MiB, and is still empty. A batch job borrows what it
can for 800 MiB that compress very well. Then the cache fills 350 MiB, within its floor. It must live, and have them locally.
MODE=apart leaves the memory blades outside the limit, so that the cache can page, and has a busy batch job of 900 MiB. That way shows it only in some runs.
CONTROL=1 sets the pool's size, to 800 MiB.

The promise (docs/pool.md): "A floor is never lent, even while it is unused", and a floor takes from "any loan, all at once". The exception for
a short host hardly covers this: only the loan of that floor makes it short.
"""
# id: pool-10 at 27a980e6

from harness import CONTROL, MIB, MODE, cgroup, main, need, until, wait
from pooled import entering, grow, holder, limit, pooled_rack


def test():
    with cgroup("memory") as host, pooled_rack("800MiB" if CONTROL else "host") as rack:
        limit(host, 1024)
        for part in ["r0-proc0"] + ["r0-mem0", "r0-mem1"] * (MODE != "apart"):
            (host / "cgroup.procs").write_text(str(rack.pid(part)))
        rack.wrapper = entering(host)
        until("the pool's size", lambda: rack.json("pool")["size_bytes"] < 1024 * MIB)
        cache = holder(rack, "cache", "400MiB..", "random")
        if MODE == "apart":
            batch = rack.run("16MiB..", rack.build("tenant.c"), 900, 100, options=["--name", "batch", "--tenant", "batch"])
            need("filled\n" in batch.stdout, "the batch job was ended")
        else:
            need(grow(holder(rack, "batch", "16MiB..", "text"), 800) is None, "the batch job was ended")
        ending = grow(cache, 350)
        has_floor = ending is None and wait(lambda: rack.task("cache")["local_bytes"] > 330 * MIB, 10)
        local, loan = rack.task("cache")["local_bytes"] // MIB, rack.task("batch")["loan_bytes"] // MIB
        said = ending or f"the cache has {local} MiB locally"
        return not has_floor, f"within its floor of 400 MiB, {said}; the batch job has a loan of {loan} MiB"


main(test)
