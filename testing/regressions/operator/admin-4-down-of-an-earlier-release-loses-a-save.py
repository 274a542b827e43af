#!/usr/bin/python3
# expected to fail: processor blades of an earlier release cannot read this release's order to shut down
"""The binary is replaced while a cluster of the third release runs, and `down` is then run with the new one.

It unmounts before the programs of other processor blades have ended. One that saves on SIGTERM syncs its file to the
folder beneath, and `down` exits with 0. After `up`, the volume lacks the file.
FATEWIRE_F6873D2 names a build of that release, and without one there is nothing to check.
CONTROL=1 runs `down` with the earlier release.
"""

from toolslib import *

earlier = os.environ.get("FATEWIRE_F6873D2")
if not earlier:
    verdict(False, "FATEWIRE_F6873D2 is not set, so nothing was checked")
own_mounts()
c, data = Cluster(binary=earlier), ROOT / "data"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "data", "--size", "64MiB"), c("volume", "mount", "data", data, "--on", "r0-proc0")
save = f"sleep 1; echo saved > {data}/state && sync {data}/state; exit"
script = f"trap '{save}' TERM; : > {data}/ready; sleep 1000 & wait"
c("run", "--detach", "--local", "16MiB", "--on", "r0-proc1", "--", "sh", "-c", script)
need(until((data / "ready").exists), "the program did not start")

c.binary = earlier if CONTROL else NEW
if c.show("down").returncode != 0:
    c.binary = earlier
    c("down")
beneath = os.listdir(data)
c.binary = NEW
c.up()
c("volume", "mount", "data", data)
verdict(not (data / "state").exists(), f"the volume has {sorted(os.listdir(data))}, and the folder beneath {beneath}")
