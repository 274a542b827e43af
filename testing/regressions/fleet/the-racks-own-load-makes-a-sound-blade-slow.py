"""Three memory blades have a host each, and equal links of 200 Mbit/s. Two regions are written as fast as the links allow. One blade has a copy of both, so its
link is the first to fill. Nothing is wrong with it, so it must not be called slow and emptied. CONTROL=1 writes only one region.

Promise: docs/failures.md, "A slow link", and docs/operations.md, "Slow memory blades", which is meant for a blade at fault.
"""
# id: fleet-4 at 27a980e6

import time

from harness import CONTROL, PIPED, main, say
from narrow import NarrowRack

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1 }',
    **dict.fromkeys("bcd", "racks.0 = { memory = 1 }"),
}


def test():
    with NarrowRack(SHARES) as rack:
        rack.narrow("bcd", "200mbit")
        names = ["one", "two"]
        for name in names:
            rack("region", "create", name, "--size", "32MiB")
            say(name, "is on", rack.region(name)["blades"])
        began = time.time()
        for name in names[: 2 - CONTROL]:
            load = "--ioengine=nbd", f"--uri={rack.export(name)[0]}", "--rw=randwrite", "--bs=64k", "--iodepth=16", "--refill_buffers"
            rack.launch("fio", "--name=load", *load, "--time_based", "--runtime=60", **PIPED)
        time.sleep(15)
        events = [it for it in rack.events() if it["unix_ns"] > began * 1e9]
        for it in events:
            say(f"+{it['unix_ns'] / 1e9 - began:.1f} s", it["cause"])
        slow = [it["cause"] for it in events if "slow" in it["cause"]]
        return slow, f"load alone gave these verdicts: {slow}"


main(test)
