#!/usr/bin/python3
# id: admin-10
"""A rack is added, and the operator then takes a tenant's user and quota away in that rack.

Later, a host that has no share in the rack runs `up` with the present topology, as after a reboot. The user and the
quota are back, so the tenant may run code as that user again. CONTROL=1 runs that `up` before the change.
"""

import json

from harness import CONTROL, own_network, verdict
from regressions.operator.area import Cluster, Hosts

own_network()
hosts = Hosts({"a": "switches = 2, memory = 2", "b": "processors = 1"}, {"a": "ctl0"})
hosts.up()
a = hosts["a"]
a("tenant", "user", "ci", "nobody"), a("tenant", "set", "ci", "--storage", "1MiB")
hosts["c"] = Cluster("c")
with open(hosts.file, "a") as file:
    file.write('\n[hosts.c]\naddress = "127.0.1.3"\nracks.1 = { switches = 2, processors = 1, memory = 2 }\n')
a("credentials", "--topology", hosts.file)
hosts.up("a", "c", *(["b"] if CONTROL else []))
a("tenant", "user", "ci", "--rack", 1), a("tenant", "set", "ci", "--storage", "unlimited", "--rack", 1)
before = a("tenant", "list", "--rack", 1, "--json")
hosts.up("b")
after = a("tenant", "list", "--rack", 1, "--json")
verdict(after != before, f"rack 1 had {json.loads(before)}, and has {json.loads(after)}")
