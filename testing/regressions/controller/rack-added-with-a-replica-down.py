#!/usr/bin/python3
# id: controller-10
# variants: REPLICAS=5
"""A rack that is added while one replica is down never gets a majority, though the others have one.

REPLICAS may be 3 or 5. With CONTROL=1 no replica is down.
"""

import os
import time

from harness import CONTROL, main, say
from regressions.controller.area import Hosts, until, wait

HOSTS = "abcde"[: int(os.environ.get("REPLICAS", "3"))]
RACK = "{ switches = 2, processors = 1, memory = 2, storage = 2 }"


def test():
    shares = {host: f'controllers = ["ctl{n}"]' for n, host in enumerate(HOSTS)}
    with Hosts({**shares, "r": f"racks.0 = {RACK}"}) as hosts:
        r = hosts["r"]
        until("the rack to serve", r.serving)
        if not CONTROL:
            hosts.cut_power(HOSTS[-1])
        time.sleep(6)
        hosts.shares["r"] += f"\nracks.1 = {RACK}"
        hosts.write_topology()
        hosts.up(*(HOSTS if CONTROL else HOSTS[:-1]), "r")
        create = lambda rack: r.attempt("region", "create", "x", "--size", "1MiB", "--rack", rack)
        say("rack 0:", create(0).returncode)
        if wait(lambda: create(1).returncode == 0, 20):
            return False, "the new rack serves"
        return True, f"the new rack does not serve: {create(1).stderr.strip()}"


main(test)
