#!/usr/bin/python3
# id: admin-1
"""A rack is added as docs/cluster.md says: `up` on the hosts that changed and on those with replicas.

On any other host, `what-if HOST` leaves that rack out. It says that the loss of a host costs nothing, though a region
has all its copies there. `volume list` and `fabric` leave the rack out too, while `status` shows it.
CONTROL=1 runs `up` on that host too.
"""

import json

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Cluster, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, memory = 2", "b": "processors = 1"}, {"a": "ctl0"})
hosts.up()
a, b, c = hosts["a"], hosts["b"], Cluster("c")
hosts["c"] = c
with open(hosts.file, "a") as file:
    file.write('\n[hosts.c]\naddress = "127.0.1.3"\nracks.0 = { memory = 1 }\n')
    file.write("racks.1 = { switches = 2, processors = 1, memory = 2, storage = 2 }\n")
a("credentials", "--topology", hosts.file)
hosts.up("a", "c", *(["b"] if CONTROL else []))
need(wait(lambda: c.attempt("region", "create", "r", "--size", "1MiB", "--rack", 1).returncode == 0), "no region")
c("volume", "create", "v", "--size", "1MiB", "--rack", 1)
need(wait(lambda: '"r"' in a.attempt("what-if", "c", "--json").stdout), "host a does not see the cost")

wrong = []
forecast = b.attempt("what-if", "c", "--json")
if forecast.returncode == 0 and "r" not in json.loads(forecast.stdout)["regions"]:
    wrong.append("what-if says that no region would break")
listing = b.attempt("volume", "list", "--json")
if listing.returncode == 0 and not json.loads(listing.stdout):
    wrong.append("volume list is empty")
if b.attempt("fabric", "--latency", "1ms").returncode == 0 and "rack 1: latency 1ms" not in a("fabric"):
    wrong.append("fabric skipped rack 1")
verdict(wrong, "; ".join(wrong) or "host b's commands cover the new rack")
