"""A sleeping server has 60 forked workers, which share 40 MiB, under `--local 128MiB --memory-max 256MiB`. A move must keep it within both, or be refused.

CONTROL=1 has one worker."""
# id: move-12 at 27a980e6
# one way: a movable service is always traced

import time

from harness import CONTROL, MIB, PIPED, Rack, finish, main, own_network, read_proc, say, until
from moves.hosts import descendants
from moves.servers import CLASS, use_criu


def local_mib(rack):
    processes = (it for blade in ("r0-proc0", "r0-proc1") for it in descendants(rack.pid(blade)))
    return sum(int(line.split()[1]) for it in processes for line in read_proc(it, "smaps_rollup").splitlines() if line.startswith("Pss_Anon")) >> 10


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        options = "--name", "it", "--fate", "svc", "--local", "128MiB", "--memory-max", "256MiB"
        rack("run", "--detach", *options, "--", rack.build("workers.c"), 1 if CONTROL else 60, cwd=rack.root)
        until("its start", lambda: "started" in rack("logs", "it"))

        def held_mib():
            time.sleep(3)
            it = rack.task("it")
            return ((it["local_bytes"] or 0) + (it["remote_bytes"] or 0)) // MIB

        before, peak, move = held_mib(), 0, rack.launch(*rack.argv("move", "it"), **PIPED)
        while move.poll() is None:
            peak = max(peak, local_mib(rack))
            time.sleep(0.05)
        say(finish(move, 1))
        after, log = held_mib(), rack("logs", "it").splitlines()
        return len(log) > 1 or peak > 256 or after > 2 * before, f"it held {before} MiB before, {peak} MiB locally in the move, and {after} MiB after; its log is {log}"


use_criu()
own_network()
main(test)
