"""A host of 1 GiB (a cgroup) has a pool of 500 MiB. Alice's cache keeps 250 MiB under a fixed cap of 300. Bob's job, with a fixed cap of
180 MiB, fills 150 MiB and forks twelve workers that write to their copies. His pages compress well, so the blades have room for all.
Bob may wait or be ended, but Alice must live. CONTROL=1 has the workers write as much to fresh memory.

The promises: only memory that cannot be paged can pass a pool's size (docs/pool.md), `--local` bounds all of a task's processes
(docs/run.md), and "set `--local-pool` to bound the programs" (docs/cluster.md), whose list of what can still exhaust a host has no forks.
docs/local-memory.md admits a passing excess after a fork, but no bound. Without the host's limit, this job has 1.9 GiB under its 180 MiB.
"""
# id: pool-7 at 27a980e6

from harness import CONTROL, MIB, cgroup, finish, main, need, until
from pooled import entering, pooled_rack


def kills(host):
    file = host / ("memory.events" if (host / "memory.events").exists() else "memory.oom_control")
    return int(dict(line.split() for line in file.read_text().splitlines())["oom_kill"])


def test():
    with cgroup("memory") as host, pooled_rack("500MiB") as rack:
        tenant, writers = rack.build("tenant.c"), rack.build("writers.c")
        (host / ("memory.max" if (host / "memory.max").exists() else "memory.limit_in_bytes")).write_text(str(1024 * MIB))
        for part in "r0-proc0", "r0-mem0", "r0-mem1":
            (host / "cgroup.procs").write_text(str(rack.pid(part)))
        rack.wrapper = entering(host)
        alice = rack.run("300MiB", tenant, 250, 300, options=["--tenant", "alice", "--name", "cache"])
        need(alice.stdout.readline() == "filled\n", "the cache did not start")
        until("the cache's figures", lambda: rack.task("cache")["local_bytes"] > 250 * MIB)
        bob = finish(rack.run("180MiB", writers, 150, 12, *["fresh"] * CONTROL, options=["--tenant", "bob"]), 90)
        cache = rack.task("cache")
        said = f"the kernel killed {kills(host)} processes; Alice's cache is {cache['state']} ({cache['cause']}); Bob's job gave {bob}"
        return kills(host) or cache["state"] != "running", said


main(test)
