#!/usr/bin/python3
# id: upkeep-2
# variants: MODE=recovery
"""A topology lists a storage blade that is never started. After `down` and `up`, the rack lists it as `dead`,
and is never healthy again.

With MODE=recovery, a volume also goes on waiting for it after a forced recovery. CONTROL=1 lets the blade join once."""

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
shares = {"a": "switches = 2, processors = 1, memory = 2, storage = 2", "b": "", "c": "", "d": "storage = 1"}
hosts = Hosts(shares, {"a": "ctl0", "b": "ctl1", "c": "ctl2"})
a, blade = hosts["a"], "d-r0-disk0"
hosts.up(*("abcd" if CONTROL else "abc"))
hosts["d"]("down")
a("volume", "create", "data", "--size", "8MiB")
a.fill("data", "kept")
if MODE == "recovery":
    hosts["b"].kill("ctl1"), hosts["c"].kill("ctl2")
    a.attempt("controller", "replace", "ctl1", "--force")
    hosts["c"]("controller", "replace", "ctl2", "--force")
    hosts["b"]("controller", "replace", "ctl1", "--force")
else:
    for host in "abc":
        hosts[host]("down")
    hosts.up(*"abc")
need(wait(lambda: a.named("volumes", "data")["state"] in ("healthy", "degraded")), "the volume does not serve")
if not CONTROL:
    state, volume = a.named("parts", blade)["state"], a.named("volumes", "data")
    verdict(state == "dead" or blade in str(volume["cause"]), f"the blade is {state}, and the volume {volume['state']}")
need(wait(lambda: a.named("parts", blade)["state"] == "dead"), "the blade is not listed as dead")
a("remove", blade)
row = a.named("parts", blade)
verdict(row is not None, f"`remove` succeeded, and `status` says: {a('status').splitlines()[0]}")
