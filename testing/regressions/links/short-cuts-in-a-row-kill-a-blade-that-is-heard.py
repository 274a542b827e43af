# id: field-12
"""A blade that is never out of reach for half of its `silence` lives, and keeps its region (P7).

Both switches' hosts have a memory blade with an unmirrored region. The active switch's host loses all packets for 0.28 s, twice a second for 20 s.
Heartbeats pass in every gap. TCP repeats dials and data once a second, and so meets one cut after another. If page links wait for that, a
blade is declared silent, and its region is lost. CONTROL=1 makes only the first cut.
"""

import time

from flaps import SHARES, flap, longest_stall, start_writer
from harness import CONTROL, SpreadRack, main, say
from scene import whole


def test():
    with SpreadRack(SHARES) as rack:
        whole(rack, 8)
        host = rack.part("active")["host"]
        writers = []
        for name in "ab":
            rack("region", "create", name, "--size", "8MiB", "--fate", "unmirrored", "--on", f"{name}-r0-mem0")
            writers.append(start_writer(rack.export(name)[0], 0.01))
        time.sleep(3)
        began = time.monotonic()
        flap(host, 280, 1 if CONTROL else 40, 0.5)
        time.sleep(8 if CONTROL else 2)
        say(*(it["cause"] for it in rack.events() if it["event"] == "declared"))
        lost = [name for name in "ab" if rack.region(name)["state"] == "lost"]
        stall = max(longest_stall(times, began) for times in writers)
        return lost, f"host {host} flapped, regions were lost on {lost}, and writes stopped for {stall:.1f} s"


main(test)
