# id: memory-7 at 0ef09670
"""A task that dies with any copy is moved off a slow blade, and then dies with a blade that never had a whole copy.

Its region was placed on r0-mem0 and r0-mem1 by name, and both stay alive. Balancing and refills refuse such a move.
The low `rebuild_rate` only widens the moment.

CONTROL=1: no blade is slow, and the third is killed all the same.
"""

import os
import time

from harness import CONTROL, MIB, Rack, main, until, wait
from harness.disks import connect, read


def test():
    with Rack("--memory", 3, "--storage", 1, "--processors", 1) as rack:
        rack.spec('[class.process]\nrebuild_rate = "4MiB"\n')
        rack("region", "create", "heap", "--size", "64MiB", "--fate", "process", "--on", "r0-mem0,r0-mem1")
        disk, data = connect(rack.export("heap", "--fate", "process", "--name", "job")[0]), os.urandom(16 * MIB)
        disk.pwrite(data, 0)
        if not CONTROL:
            rack.inject("0s delay r0-mem0 by 5ms for 15s\n")
            until("a blade to be called slow", lambda: rack.status()["racks"][0]["slow_blades"], 10)
        wait(lambda: rack.region("heap")["extents"][0]["rebuilding_on"], 2)
        rack.kill("r0-mem2")
        until("its death to be declared", lambda: rack.part("r0-mem2")["state"] == "dead")
        time.sleep(0.5)
        return read(disk, MIB) != data[:MIB], " ".join(rack.attempt("why", "job").stdout.split())


main(test)
