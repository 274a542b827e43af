#!/usr/bin/python3
# id: ops-16
# variants: MODE=drain
"""As tools-4, but the controller is paused for the first seconds of each command on the host that lacks the new rack.

`tenant set` and `scrub` leave that rack out, and succeed. With MODE=drain nothing is paused, and `drain` of a replica
leaves the rack out. CONTROL=1 runs `up` on that host too.
"""

import json
import signal
import time

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import Cluster, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, memory = 2", "b": "processors = 1"}, {"a": "ctl0"})
hosts.up()
a, b, c = hosts["a"], hosts["b"], Cluster("c")
hosts["c"] = c
with open(hosts.file, "a") as file:
    file.write('\n[hosts.c]\naddress = "127.0.1.3"\nracks.1 = { switches = 2, processors = 1, memory = 2 }\n')
a("credentials", "--topology", hosts.file)
hosts.up("a", "c", *(["b"] if CONTROL else []))


def drained():
    rows = [json.loads(a("status", "--json", "--rack", rack))["parts"] for rack in (0, 1)]
    return [part["drained"] for parts in rows for part in parts if part["name"] == "ctl0"]


if MODE == "drain":
    b("drain", "ctl0", "--no-wait")
    after_drain = drained()
    a("drain", "ctl0", "--no-wait"), b("undrain", "ctl0")
    found = after_drain, drained()
    verdict(found != ([True] * 2, [False] * 2), f"after `drain` and after `undrain`, the racks have drained = {found}")


def through_a_stall(*argv):
    """The command's output, or nothing if it fails."""
    a.signal(signal.SIGSTOP, "ctl0")
    command = b.spawn(*argv)
    time.sleep(2.5)
    a.signal(signal.SIGCONT, "ctl0")
    said = command.communicate(timeout=60)[0]
    print(argv, command.returncode, said)
    need(a.healthy(), "the racks did not recover")
    return "" if command.returncode else said


wrong = []
need(wait(lambda: c.attempt("region", "create", "r", "--size", "1MiB").returncode == 0), "no region")
if through_a_stall("tenant", "set", "al", "--memory", "10MiB"):
    racks = [it["rack"] for it in json.loads(a("tenant", "list", "--json")) if it["name"] == "al"]
    wrong += [f"only the racks {racks} have the quota"] * (racks != [0, 1])
if "mirror groups: 0" in through_a_stall("scrub"):
    wrong.append("scrub left out the region of rack 1")
verdict(wrong, "; ".join(wrong) or "host b's commands cover the new rack")
