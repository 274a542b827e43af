#!/usr/bin/python3
# id: fifth-3
"""As recover-8, but each replica in turn restarts with an empty disk, and `controller replace` is not used.

The rack's volume must still be there when the rack is put back. CONTROL=1 restarts no replica.
"""

import json

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until

DATA = b"the data" * 512
REPLICAS = ("ctl0", "ctl1", "ctl2")
RACK = "{ switches = 1, processors = 1, memory = 1, storage = 2 }"
KEPT = f"controllers = {json.dumps(REPLICAS)}\nracks.0 = {RACK}"
BOTH = f"{KEPT}\nracks.1 = {RACK}"


def start_with(hosts, share):
    a = hosts["a"]
    a("down")
    hosts.shares["a"] = share
    hosts.write_topology()
    say(hosts.up("a"))
    until("the racks to serve", lambda: a.serving() and a.settled(3))


def test():
    with Hosts({"a": BOTH}) as hosts:
        a = hosts["a"]
        until("the racks to serve", a.serving)
        a("volume", "create", "v", "--size", "1MiB", "--rack", 1)
        handle = connect(a.export("v", "--rack", 1)[0])
        if not write(handle, DATA, seconds=30, flush=True):
            raise SetUpFailed("the write failed")
        handle.shutdown()
        start_with(hosts, KEPT)
        for name in () if CONTROL else REPLICAS:
            a.kill(name)
            a.log_file(name).unlink()
            a("start", name)
            until("the replicas", lambda: a.settled(3))
        start_with(hosts, BOTH)
        if not a.status()["volumes"]:
            return True, "the rack has no volume"
        got = read(connect(a.export("v", "--rack", 1)[0]), len(DATA), seconds=30)
        return got != DATA, f"the volume is there, and its read {'works' if got == DATA else 'fails'}"


main(test)
