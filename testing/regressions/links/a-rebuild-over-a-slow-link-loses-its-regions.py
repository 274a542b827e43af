"""Mirrored regions survive one memory blade's crash on an idle rack, though the mirror's link has become slow.

Host b's link carries 2 Mbit/s, and the switch has 32 pipelines. The other copy's blade is killed.
CONTROL=1 has the same link and the same kill, and only one page to copy.
"""

import os

from harness import CONTROL, MIB, PAGE, SpreadRack, inside, main, sh, until, wait
from harness.disks import connect

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 2 }',
    "b": "racks.0 = { memory = 1 }",
}
SIZE = 64 * MIB


def test():
    with SpreadRack(SHARES, head="pipelines = 32") as rack:
        until("the blades", lambda: rack.attempt("what-if", "a-r0-mem0", "a-r0-mem1", "b-r0-mem0").returncode == 0, 60)
        rack("region", "create", "data", "--size", SIZE, "--spread", "--on", "a-r0-mem0,b-r0-mem0")
        disk = connect(rack.export("data")[0])
        for offset, length in [(0, PAGE)] if CONTROL else [(it, 4 * MIB) for it in range(0, SIZE, 4 * MIB)]:
            disk.pwrite(os.urandom(length), offset)
        limit = "tbf", "rate", "2mbit", "burst", "64k", "latency", "50ms"
        sh(*inside("b", "tc", "qdisc", "add", "dev", "wire", "root", *limit))

        def state():
            return rack.region("data")["state"]

        rack["a"].kill("a-r0-mem0")
        wait(lambda: state() == "lost" or any(it["event"] == "rebuilt" for it in rack.events()), 45, 0.5)
        deaths = [it["cause"] for it in rack.events() if it["event"] == "declared"]
        return state() == "lost", f"the region is {state()}; deaths: {deaths}"


main(test)
