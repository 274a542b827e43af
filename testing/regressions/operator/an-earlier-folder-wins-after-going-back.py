#!/usr/bin/python3
# id: operator-9
"""After the cluster has gone back to Monday's backup, one part's folder from Tuesday's backup beats the current ones.

MODE=disk (the default) restores one storage blade of two while the cluster is down. MODE=replica restores one controller
replica of three while it is down, and sets it aside if asked to. MODE=running does that while the other two serve.
CONTROL=1 leaves out the going back, so that Tuesday's folder is an ordinary earlier one.
"""

import os
import shutil
import subprocess
import time

from harness import CONTROL, need, verdict, wait
from regressions.operator.area import ROOT, Cluster

c, mode = Cluster(), os.environ.get("MODE", "disk")


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def up():
    c.up(), need(c.healthy(), "a healthy rack")


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "16MiB"), c.fill("v", "monday")
c("down"), copy(c.dir, ROOT / "monday")
for _ in range(3):
    up(), c.fill("v", "tuesday"), c("down")
copy(c.dir, ROOT / "tuesday")
if not CONTROL:
    copy(ROOT / "monday", c.dir)
up()
c.fill("v", "wednesday")
c("volume", "create", "w", "--size", "16MiB"), c.fill("w", "wednesday")
part = "r0-disk1" if mode == "disk" else next(p["name"] for p in c.status()["parts"] if p["role"] == "follower")
c.kill(part) if mode == "running" else c("down")
copy(ROOT / "tuesday/parts" / part, c.dir / "parts" / part)
print("up:", c.attempt("up", "--detach", "--wait", "15s").returncode)
if mode == "replica" and "gone different ways" in c.attempt("controller", "list").stdout:
    c.show("controller", "replace", part, "--force"), c.up()
if mode == "disk":
    c.accept_loss()
time.sleep(4)
print(c.attempt("status").stdout.split("\n")[0], *c.panics(), sep="\n")
if mode == "running":
    c.show("controller", "list"), c.attempt("down"), c.attempt("up", "--detach", "--wait", "15s")
    # `up` returns once the rack serves, which is before its volumes have been opened.
    wait(lambda: all(it["state"] != "unavailable" for it in c.status()["volumes"]), 15)
c.show("volume", "list")
states = {it["name"]: it["state"] for it in c.status()["volumes"]}
got = {
    name: c.reads(name) if states.get(name) in ("healthy", "degraded") else states.get(name, "forgotten")
    for name in "vw"
}
scrub = c.attempt("scrub", timeout=15)
# A disk that cannot be told from the current one may make its volume unavailable. Two current replicas of three must win.
wrong = any(it != {"wednesday": 256} and (mode != "disk" or isinstance(it, dict)) for it in got.values())
verdict(wrong, f"both volumes were last flushed with wednesday, and read {got}; scrub exits with {scrub.returncode}")
