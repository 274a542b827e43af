#!/usr/bin/python3
# id: final-1
"""A task writes a taintable region, and crashes while the controller is down. A forced recovery then forgets its admission.
Its processor blade lives, and yet the region is `healthy`, and serves the half-written output.

CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten.
"""

import os
import signal

from harness import CONTROL, SetUpFailed, has_exited, main
from harness.disks import connect, read, write
from regressions.controller.area import OneHost, until, wait

REPLICAS = {"ctl0", "ctl1", "ctl2"}
DATA = b"half" * 1024


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 0) as cluster:
        listed = lambda kind, name: next((it for it in cluster.status()[kind] if it["name"] == name), {})
        succeeds = lambda *argv: until(argv[0], lambda: cluster.attempt(*argv).returncode == 0, 60)
        in_step = lambda: len({it["applied"] for it in cluster.replicas().values()}) == 1 and cluster.settled(3)

        def export(name):
            argv = ("export", "r", "--name", name, "--socket", cluster.root / name)
            return connect(until("an export", lambda: cluster.report(*argv), 60)["uris"][0])

        (cluster.root / "fate.toml").write_text("[class.output]\ntaintable = true\n")
        succeeds("fate", "apply", cluster.root / "fate.toml")
        cluster("region", "create", "r", "--size", "1MiB", "--fate", "output")
        until("the replicas", in_step, 60)
        away = min(REPLICAS - {until("a leader", cluster.leader)})
        if not CONTROL:
            cluster.kill(away)
        if not write(export("writer"), DATA, seconds=30):
            raise SetUpFailed("the write failed")
        pid = until("a pid", lambda: listed("tasks", "writer").get("pid"))
        if CONTROL:
            until("the replicas", in_step, 60)
        cluster.kill(*REPLICAS)
        os.kill(pid, signal.SIGKILL)
        until("the writer to go", lambda: has_exited(pid))
        for name in REPLICAS - {away}:
            cluster.log_file(name).unlink()
        cluster.force_when_asked()
        cluster.attempt("up", "--detach")
        cluster.accept_loss()
        until("the rack", cluster.serving, 60)
        state = lambda: until("the region", lambda: listed("regions", "r").get("state"))
        if wait(lambda: state() in ("tainted", "lost"), 5):
            return False, f"the region is {state()}"
        try:
            is_served = read(export("reader"), len(DATA), seconds=30) == DATA
        except SetUpFailed:
            is_served = False
        return is_served, f"the region is {state()}, and the crashed writer's page is {'' if is_served else 'not '}served"


main(test)
