#!/usr/bin/python3
# id: verify-5
"""A region is tainted and untainted while one replica is away, and a forced recovery forgets both. Only afterwards does a task read
the region, and another write it. The standby takes over, and the writer crashes. The region is tainted, but its reader lives on.

CONTROL=1 leaves out the first taint and the untaint.
"""

import os
import signal
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import OneHost, until, wait

REPLICAS = {"ctl0", "ctl1", "ctl2"}
DATA = b"half" * 1024


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 0) as cluster:
        listed = lambda kind, name: next((it for it in cluster.status()[kind] if name in (it["name"], it.get("role"))), {})
        export = lambda name: connect(cluster.export("r", "--name", name, "--socket", cluster.root / name)[0])

        def write_and_crash(name, before_crash=lambda: None):
            if not write(export(name), DATA, seconds=30):
                raise SetUpFailed(f"the write of {name} failed")
            pid = until("a pid", lambda: listed("tasks", name).get("pid"))
            before_crash()
            os.kill(pid, signal.SIGKILL)
            until("the taint", lambda: listed("regions", "r").get("state") == "tainted")

        def read_and_take_over():
            if read(reader, 4096, seconds=30) != DATA:
                raise SetUpFailed("the reader did not see the write")
            old = until("the active switch", lambda: listed("parts", "active").get("name"))
            cluster.kill(old)
            until("a takeover", lambda: listed("parts", "active").get("name", old) != old and cluster.serving())

        (cluster.root / "fate.toml").write_text("[class.output]\ntaintable = true\n")
        cluster("fate", "apply", cluster.root / "fate.toml")
        cluster("region", "create", "r", "--size", "1MiB", "--fate", "output")
        reader = export("reader")
        until("the replicas", lambda: len({it["applied"] for it in cluster.replicas().values()}) == 1 and cluster.settled(3))
        away = min(REPLICAS - {until("a leader", cluster.leader)})
        cluster.kill(away)
        if not CONTROL:
            write_and_crash("first")
            cluster("region", "untaint", "r")
        time.sleep(0.5)
        cluster.kill(*REPLICAS)
        for name in REPLICAS - {away}:
            cluster.log_file(name).unlink()
        cluster.force_when_asked()
        cluster.attempt("up", "--detach")
        cluster.accept_loss()
        # After an election in the lost log, the blades would start afresh.
        is_broken = lambda: listed("regions", "r").get("state") in ("tainted", "lost")
        is_whole = lambda: "rack 0: healthy" in cluster.attempt("status").stdout and listed("parts", "standby")
        until("the rack", lambda: is_broken() or is_whole(), 60)
        if is_broken() or listed("tasks", "reader").get("state") == "failed":
            return False, "the recovery broke the region or failed the reader"
        write_and_crash("second", read_and_take_over)
        wait(lambda: listed("tasks", "reader").get("state") == "failed", 3)
        state = until("the reader", lambda: listed("tasks", "reader").get("state"))
        return state == "running", f"the region is tainted, and the task that had read the crashed writer's data is {state}"


main(test)
