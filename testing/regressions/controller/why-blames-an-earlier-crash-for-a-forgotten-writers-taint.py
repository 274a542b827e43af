#!/usr/bin/python3
# id: final-2
"""A task crashes and taints a region, which is untainted. Later a forced recovery forgets another writer, and so taints it
again. `status` names that writer, but `why` blames the earlier crash.

CONTROL=1 leaves out the earlier crash.
"""

import os
import signal

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, write
from regressions.controller.area import OneHost, until, wait

REPLICAS = {"ctl0", "ctl1", "ctl2"}


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 0) as cluster:
        listed = lambda kind, name: next((it for it in cluster.status()[kind] if it["name"] == name), {})
        state = lambda: listed("regions", "r").get("state")
        succeeds = lambda *argv: until(argv[0], lambda: cluster.attempt(*argv).returncode == 0, 60)

        def write_as(name):
            argv = ("export", "r", "--name", name, "--socket", cluster.root / name)
            if not write(connect(until("an export", lambda: cluster.report(*argv), 60)["uris"][0]), bytes(4096), seconds=30):
                raise SetUpFailed(f"the write of {name} failed")

        (cluster.root / "fate.toml").write_text("[class.output]\ntaintable = true\n")
        succeeds("fate", "apply", cluster.root / "fate.toml")
        cluster("region", "create", "r", "--size", "1MiB", "--fate", "output")
        if not CONTROL:
            write_as("earlier")
            os.kill(until("a pid", lambda: listed("tasks", "earlier").get("pid")), signal.SIGKILL)
            until("the first taint", lambda: state() == "tainted")
            until("the untaint", lambda: cluster.attempt("region", "untaint", "r") and state() == "healthy")
        until("the replicas", lambda: len({it["applied"] for it in cluster.replicas().values()}) == 1 and cluster.settled(3), 60)
        away = min(REPLICAS - {until("a leader", cluster.leader)})
        cluster.kill(away)
        write_as("forgotten")
        cluster.kill(*REPLICAS)
        for name in REPLICAS - {away}:
            cluster.log_file(name).unlink()
        cluster.force_when_asked()
        cluster.attempt("up", "--detach")
        cluster.accept_loss()
        until("the rack", cluster.serving, 60)
        if not wait(lambda: state() == "tainted", 10):
            return False, f"the region is {state()}, so there is nothing to explain"
        why = until("an answer", lambda: cluster.attempt("why", "r").stdout.strip())
        return "task earlier" in why, f"`why` says: {why!r}"


main(test)
