#!/usr/bin/python3
# id: tools-12
"""After `down` and `up`, a service waits for its volume to be mounted. The operator mounts it on another folder, to take a backup.

The service starts on the bare folder: it finds none of its data, and its synced writes never reach the volume.
MODE=upgrade: the service comes from 6ad22e0, and starts at `up`.
CONTROL=1 mounts the volume on its usual folder.
"""

import os
import time

from harness import CONTROL, FATEWIRE, MODE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c = Cluster(
    binary=need(os.environ.get("FATEWIRE_6AD22E0"), "FATEWIRE_6AD22E0 is not set")
    if MODE == "upgrade" and not CONTROL
    else FATEWIRE
)
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml")
data = ROOT / "data"
c("volume", "create", "data", "--size", "64MiB"), c("volume", "mount", "data", data)
c(
    "run",
    "--detach",
    "--local",
    "16MiB",
    "--fate",
    "service",
    "--name",
    "db",
    "--",
    "sh",
    "-c",
    f"echo start >> {data}/log; sync {data}/log; exec sleep 1000",
)
need(wait(lambda: (data / "log").exists()), "the service did not start")
time.sleep(0.5)
c("down")
c.binary = FATEWIRE
c.up()
time.sleep(1)
print(
    "waiting:",
    [
        it["cause"]
        for rack in [c.status()]
        for it in rack.get("services_down") or rack["racks"][0].get("services_down", [])
    ],
)
if MODE != "upgrade" or CONTROL:
    c.show("volume", "mount", "data", data if CONTROL else ROOT / "backup")
time.sleep(2)
print(c("status").splitlines()[0])
bare = not os.path.ismount(data) and os.listdir(data)
verdict(
    bare, f"the service wrote {bare} to the folder beneath" if bare else "nothing was written to the folder beneath"
)
