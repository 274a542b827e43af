#!/usr/bin/python3
# id: operator-4
# variants: MODE=command
"""A backup copy of the folder is started beside the live cluster, while one of the live controller replicas is down.

The copy keeps that replica's port, so its blades join the live cluster and get the live blades declared dead.
CONTROL=1 leaves the replica running. MODE=command never starts the copy, and gives it a `volume delete`.
"""

import os
import subprocess
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, page, wait

live, copy = Cluster("live"), Cluster("copy")
live.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
live("volume", "create", "v", "--size", "16MiB"), live.fill("v", "old")
live("down")
subprocess.run(["cp", "-a", live.dir, copy.dir], check=True)
live.up(), need(live.healthy(), "a healthy rack")
live.fill("v", "new")
if os.environ.get("MODE") == "command":
    if CONTROL:
        copy.up()
    done = copy.show("volume", "delete", "v")
    got = live.reads("v")
    verdict(
        got != {"new": 256},
        f"the delete in the copy's folder exited with {done.returncode}; the live volume reads {got}",
    )
live("region", "create", "r", "--size", "16MiB")
handle, task = live.open("r")
handle.pwrite(page("kept", 0), 0)
if not CONTROL:
    live.kill(next(p["name"] for p in live.status()["parts"] if p["role"] == "follower"))
    time.sleep(1)
print("up in the copy:", copy.attempt("up", "--detach", "--wait", "6s").returncode)
wait(lambda: live.named("regions", "r")["state"] == "lost", 8)
theirs = set(copy.pids().values())
status = live.status()
print("the copy's processes in the live cluster's status:", [p["name"] for p in status["parts"] if p["pid"] in theirs])
region = live.named("regions", "r")
print("live region:", region["state"], region["cause"])
verdict(
    region["state"] != "healthy" or live.named("tasks", task)["state"] != "running",
    f"the live cluster's mirrored region is {region['state']}, and its task is {live.named('tasks', task)['state']}",
)
