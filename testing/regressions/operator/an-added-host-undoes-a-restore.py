#!/usr/bin/python3
# id: upkeep-3
"""A host is added after a backup, and one extent of a volume moves there. When every folder of the backup is put back, that
host's abandoned copy replaces the restored ones. The volume is then half from the backup and half from later, and healthy.

CONTROL=1 also wipes the added host's folder, which the manual does not ask for."""

import shutil

from harness import CONTROL, PAGE, need, own_network, verdict
from regressions.operator.area import Cluster, Hosts, sh, wait

PAGES = 1024
own_network()
shares = {"a": "switches = 2, processors = 1, memory = 1, storage = 1", "b": "storage = 1"}
hosts = Hosts(shares, {"a": "ctl0"})
a = hosts["a"]
hosts.up()
a("volume", "create", "data", "--size", PAGES * PAGE, "--spread")
need(len(a.named("volumes", "data")["extents"]) == 2, "the volume does not have two extents")
a.fill("data", "backup", PAGES)
for host in hosts.values():
    host("down")
    sh("cp", "-a", host.dir, f"{host.dir}.backup")

shares["c"], hosts["c"] = "storage = 1", Cluster("c")
hosts.write()
hosts.up()
need(a.healthy(), "the rack is not healthy")
a("volume", "move", "data", "--extent", 0, "--from", "b-r0-disk0", "--to", "c-r0-disk0")
a.fill("data", "abandoned", PAGES)

for host in hosts.values():
    host("down")
for name in "abc" if CONTROL else "ab":
    shutil.rmtree(hosts[name].dir)
for name in "ab":
    sh("cp", "-a", f"{hosts[name].dir}.backup", hosts[name].dir)
# The added host is there before the volume opens.
hosts.up("a", "c")
hosts.up("b")
a.accept_loss()
volume = lambda: a.named("volumes", "data")
need(wait(lambda: volume()["state"] == "healthy" or "different ways" in volume()["cause"]), "it neither serves nor asks")
if volume()["state"] != "healthy":
    a("volume", "choose", "data", "b-r0-disk0", "--mix")
seen = a.reads("data", PAGES)
need(isinstance(seen, dict), seen)
verdict(seen != {"backup": PAGES}, f"the restored volume has {seen}; {a('status').splitlines()[0]}")
