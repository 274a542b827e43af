#!/usr/bin/python3
# id: second-1
"""The storage blades come back one by one after a clean stop, except one that never had a copy. The volume waits for it.

No log is lost and nothing has moved. A blade that joins while the volume's members take their new term makes the volume
open again, and its members are then a term ahead of the row. One member's disk is slow, to widen that moment.
CONTROL=1 starts the switches after all of those blades.
"""

import signal
import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack

MEMBERS, LATE, DEAD = ["r0-disk0", "r0-disk1"], [f"r0-disk{number}" for number in range(2, 7)], "r0-disk7"
SWITCHES = ["r0-switch0", "r0-switch1"]


def test(rack):
    rack.up(storage=8, disks=lambda part: part == MEMBERS[1] and rack.fault_disk(part))
    rack.fw("volume", "create", "v", "--size", "1MiB", "--on", ",".join(MEMBERS))
    rack.healthy("v")
    handle = rack.open("v")
    fill(handle, 0, 16, 1)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)
    rack.kill(DEAD)
    if not rack.wait(lambda: rack.part(DEAD)["state"] == "dead"):
        raise SetUpFailed("the spare blade was not declared dead")

    rack.kill(*SWITCHES)
    rack.kill(*MEMBERS, *LATE, sig=signal.SIGTERM)
    rack.start(*MEMBERS, *LATE if CONTROL else ())
    rack.tell(MEMBERS[1], "delay 200000")
    rack.start(*SWITCHES)
    for blade in () if CONTROL else LATE:
        time.sleep(0.3)
        rack.start(blade)
    rack.tell(MEMBERS[1], "delay 0")
    time.sleep(3)  # for the switch to report a stall
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 12):
        return True, f"15 s after the last start, the volume is {rack.volume('v')['state']}: {rack.volume('v')['cause']}"
    failed, wrong = check(rack.open("v"), 0, 16, 1)
    return bool(failed or wrong), f"the volume is healthy; {len(failed)} reads failed and {len(wrong)} were wrong"


main_with_rack(test)
