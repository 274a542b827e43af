#!/usr/bin/python3
# id: upkeep-4
# variants: MODE=host
"""A forced recovery of the controller is undone by going back to the backup from before it. A copy from the abandoned
history then beats writes that were flushed since.

That copy is one blade's folder from a later backup. With MODE=host it is on a host that was added after the backup, and
that is started again only at the next `up`. CONTROL=1 leaves out the forced recovery."""

import shutil

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import ROOT, Cluster, Hosts, sh

own_network()
shares = {"a": "switches = 2, processors = 1, memory = 1, storage = 1", "b": "storage = 1", "c": "", "d": ""}
hosts = Hosts(shares, {"a": "ctl0", "c": "ctl1", "d": "ctl2"})
a = hosts["a"]


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    sh("cp", "-a", source, target)


def down():
    for host in hosts.values():
        host("down")


hosts.up()
a("volume", "create", "data", "--size", "8MiB")
a.fill("data", "monday")
down()
for name in "abcd":
    copy(hosts[name].dir, ROOT / f"monday-{name}")

if not CONTROL:
    # Two of three logs are lost, which the operator meets with a forced recovery.
    shutil.rmtree(ROOT / "c/parts/ctl1"), shutil.rmtree(ROOT / "d/parts/ctl2")
    a.force_when_asked()
if MODE == "host":
    shares["e"], hosts["e"] = "storage = 1", Cluster("e")
    hosts.write()
hosts.up()
need(a.healthy(), "the rack is not healthy")
if MODE == "host":
    a("volume", "move", "data", "--from", "b-r0-disk0", "--to", "e-r0-disk0")
a.fill("data", "tuesday", 512)
down()
copy(ROOT / "b/parts/b-r0-disk0", ROOT / "tuesday")

for name in "abcd":
    copy(ROOT / f"monday-{name}", hosts[name].dir)
hosts.up(*"abcd")
a.fill("data", "wednesday")
down()
if MODE != "host":
    copy(ROOT / "tuesday", ROOT / "b/parts/b-r0-disk0")
# The volume opens only when b has started, so every other blade is there by then.
hosts.up(*(name for name in hosts if name != "b"))
hosts.up("b")
a.accept_loss()
seen = a.reads("data")
verdict(isinstance(seen, dict) and seen != {"wednesday": 256}, f"wednesday was flushed last, and the volume reads {seen}")
