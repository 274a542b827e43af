"""The host of one of a volume's copies is cut off for 9 s, under a class whose `silence` is 20 s. Its disk and its link are as quick as ever before and after.
No copy should move. A full network gives the default class the same patience, of up to 16 s. CONTROL=1 cuts it off for 3 s.

Promise: docs/operations.md, "Slow disks", moves only a copy that keeps answering much later than its mirror.
"""
# id: fleet-3 at 27a980e6

import threading
import time

from harness import CONTROL, PAGE, SpreadRack, main, need, until
from harness.disks import connect
from harness.namespaces import is_healthy

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 2 }',
    **dict.fromkeys("bcd", "racks.0 = { storage = 1 }"),
}


def write(disk):
    for serial in range(10**6):
        disk.pwrite(b"x" * PAGE, serial % 64 * PAGE)
        time.sleep(0.02)


def test():
    with SpreadRack(SHARES, "pipelines = 1") as rack:
        until("a healthy rack", lambda: is_healthy(rack.status()))
        rack.spec('[class.patient]\nsilence = "20s"\n')
        rack("volume", "create", "v", "--size", "8MiB", "--fate", "patient", "--on", "b-r0-disk0,c-r0-disk0")
        threading.Thread(target=write, args=[connect(rack.export("v", "--fate", "patient")[0])], daemon=True).start()
        time.sleep(2)
        rack.cut(["b"], ["a"])
        time.sleep(3 if CONTROL else 9)
        rack.heal()
        time.sleep(5)
        events = rack.events()
        deaths, moves = ([it["cause"] for it in events if it["event"] == kind] for kind in ("declared", "balanced"))
        # Once the copy has left, the blade is watched by the default class, and may die of the same cut.
        need(moves or not deaths, f"there were deaths: {deaths}")
        return moves, f"the volume is on {rack.volume('v')['blades']}, after {moves + deaths}"


main(test)
