#!/usr/bin/python3
# id: controller-5
"""While `round_trip` has been raised on only one switch's host, draining the other makes the two replace each other for ever.

Each switch takes its lease and silence from its own host's folder, and nothing compares them. With CONTROL=1 both hosts
have the new value.
"""

import time

from harness import CONTROL, main
from harness.disks import connect, write
from regressions.controller.area import Hosts, until

SHARES = {
    "a": "racks.0 = { switches = 1 }",
    "b": "racks.0 = { switches = 1 }",
    "c": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { processors = 1, memory = 2, storage = 2 }',
}


def test():
    with Hosts(SHARES) as hosts:
        c = hosts["c"]
        until("the rack to serve", c.serving)
        c("region", "create", "shared", "--size", "1MiB")
        handle = connect(c.export("shared")[0])
        hosts.head += '\nround_trip = "100ms"'
        hosts.write_topology()
        for host in "ab" if CONTROL else "a":
            ((text, code),) = hosts.up(host)
            if code:
                return False, f"up refuses: {text}"
            hosts[host].kill(f"{host}-r0-switch0")
            hosts[host]("start", f"{host}-r0-switch0")
            until("the rack to serve", c.serving)
        promotions = lambda: c("events").count(" promoted ")
        before = promotions()
        c("drain", "b-r0-switch0", "--no-wait")
        time.sleep(3)
        answered = write(handle, bytes(4096), seconds=15)
        count = promotions() - before
        return (
            count > 3 or not answered,
            f"{count} takeovers after one drain; a write was answered within 15 s: {bool(answered)}",
        )


main(test)
