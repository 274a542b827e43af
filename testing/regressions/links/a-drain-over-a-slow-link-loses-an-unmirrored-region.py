"""A `drain` over a slow link does not get its blade declared dead, and so loses no unmirrored region.

Host b's link carries 8 Mbit/s, and the switch has 32 pipelines. Nothing fails, and no client is busy.
CONTROL=1 has the same link and the same drain, and only one page to copy.

No task fails because of a drain (docs/operations.md), and a slow link is no silence "as long as it carries anything" (docs/failures.md).
Every pipeline asks for a chunk of 256 KiB at once, so one frame takes longer than the blade may be silent.
MODE=target drains a blade of host a onto the slow one, which has such a region too.
"""
# variants: MODE=target

import os

from harness import CONTROL, MIB, MODE, PAGE, SpreadRack, inside, main, sh, until, wait
from harness.disks import connect

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 2 }',
    "b": "racks.0 = { memory = 1 }",
}
SIZE = 64 * MIB
SOURCE = "a-r0-mem0" if MODE == "target" else "b-r0-mem0"


def test():
    with SpreadRack(SHARES, head="pipelines = 32") as rack:
        until("the blades", lambda: rack.attempt("what-if", "a-r0-mem0", "a-r0-mem1", "b-r0-mem0").returncode == 0, 60)
        rack("region", "create", "data", "--size", SIZE, "--spread", "--on", SOURCE, "--fate", "unmirrored")
        if MODE == "target":
            rack("drain", "a-r0-mem1")
            rack("region", "create", "resident", "--size", MIB, "--on", "b-r0-mem0", "--fate", "unmirrored")
        disk = connect(rack.export("data")[0])
        for offset, length in [(0, PAGE)] if CONTROL else [(it, 4 * MIB) for it in range(0, SIZE, 4 * MIB)]:
            disk.pwrite(os.urandom(length), offset)
        limit = "tbf", "rate", "8mbit", "burst", "64k", "latency", "50ms"
        sh(*inside(SOURCE[0], "tc", "qdisc", "add", "dev", "wire", "root", *limit))

        def state():
            return rack.region("resident" if MODE == "target" else "data")["state"]

        rack("drain", "--no-wait", SOURCE)
        wait(lambda: state() == "lost" or any(it["event"] == "rebuilt" for it in rack.events()), 30, 0.5)
        deaths = [it["cause"] for it in rack.events() if it["event"] == "declared"]
        return state() == "lost", f"the region is {state()}; deaths: {deaths}"


main(test)
