#!/usr/bin/python3
# id: operator-K26
# variants: MODE=back
"""Every controller replica starts again on an empty disk, and the other parts keep running. They stay out of the new log,
since the disks may only be unmounted. `status` must say so, and both of its remedies must work.

CONTROL=1 keeps the logs.
"""

import json
import os
import shutil

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, REPLICAS = Cluster(), ["ctl0", "ctl1", "ctl2"]


def absent():
    """The cause for each part that is not live, or None if `status` has no answer."""
    done = c.attempt("status", "--json", timeout=10)
    if done.stdout:
        return {part["name"]: part["cause"] or "" for part in json.loads(done.stdout)["parts"] if part["state"] != "live"}


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("region", "create", "r", "--size", "1MiB"), c.fill("r", "kept")
c.kill(*REPLICAS)
for name in [] if CONTROL else REPLICAS:
    (c.dir / "parts" / name).rename(ROOT / name)
c("start", *REPLICAS, "--no-wait")
is_explained = lambda causes: causes is not None and all("put the replicas' folders back" in it for it in causes.values())
if not wait(lambda: is_explained(absent()), 15):
    verdict(True, f"15 s after the controller started: {absent()}")
if os.environ.get("MODE") != "back":
    c.attempt("down"), c.up_and_accept()
    verdict(absent() != {}, f"after `down` and `up`, the parts that are not live are {absent()}")
c.kill(*REPLICAS)
for name in [] if CONTROL else REPLICAS:
    shutil.rmtree(c.dir / "parts" / name), (ROOT / name).rename(c.dir / "parts" / name)
c("start", *REPLICAS)
need(c.healthy(), "the rack did not come back")
got = c.reads("r")
verdict(got != {"kept": 256}, f"with the folders back, the region reads {got}")
