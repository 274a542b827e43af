#!/usr/bin/python3
"""A replica that is cut off from the others keeps running through a forced recovery, which gives up a region. While the
others then have no majority, a host that reaches both sides lists the events. It must get the recovered state,
though the abandoned replica is nearer.

CONTROL=1 stops the abandoned replica.
"""

from harness import CONTROL, main
from regressions.controller.area import Hosts, until

SHARES = {host: f'controllers = ["ctl{n}"]' for n, host in enumerate("abc")}


def test():
    with Hosts({**SHARES, "r": "racks.0 = { switches = 2, processors = 1, memory = 2 }"}, slow="c") as hosts:
        b, c, r = (hosts[name] for name in "bcr")
        regions = lambda: [it["name"] for it in r.report("region", "list") or []]
        create = lambda name: r.attempt("region", "create", name, "--size", "1MiB").returncode == 0 or name in regions()
        until("the rack", lambda: r.serving() and r.settled(3))
        c.kill("ctl2")
        until("the first region", lambda: create("abandoned"))
        hosts.cut("a", "bc")
        b.kill("ctl1")
        b.log_file("ctl1").unlink()
        b("start", "ctl1", "--no-wait"), c("start", "ctl2", "--no-wait")
        until("both to wait", lambda: len(r.replicas()) == 3)
        c.attempt("controller", "replace", "ctl0", "--force")
        r.accept_loss()
        until("the second region", lambda: create("kept"), 60)
        until("ctl2 to have it", lambda: len({it["applied"] for n, it in r.replicas().items() if n != "ctl0"}) == 1)
        b.kill("ctl1")
        hosts.delay.value = 0.005
        if CONTROL:
            hosts["a"].kill("ctl0")
        events = r("events")
        named = [name for name in ("abandoned", "kept") if f"region {name}" in events]
        return named != ["kept"], f"the events name the regions {named}"


main(test)
