# id: field-13
"""Tasks are served whenever their host's link is up (P10).

The processor's host loses all packets for 0.5 s in every second. Heartbeats pass in each gap, so nothing dies. TCP's retransmissions
back off to one a second, and then fall into one cut after another, so a task that waits for them gets nothing for many seconds. CONTROL=1 makes one cut.
"""

import time

from flaps import SHARES, flap, longest_stall, start_writer
from harness import CONTROL, SpreadRack, main, say
from scene import whole


def test():
    with SpreadRack(SHARES) as rack:
        whole(rack, 8)
        writers = []
        for n in range(4):
            rack("region", "create", f"r{n}", "--size", "8MiB")
            writers.append(start_writer(rack.export(f"r{n}")[0], 0.005 + n * 0.04))
        time.sleep(3)
        began = time.monotonic()
        flap("d", 500, 1 if CONTROL else 25, 1)
        time.sleep(2)
        say(*(it["cause"] for it in rack.events() if it["event"] == "declared"))
        stalls = [round(longest_stall(times, began), 1) for times in writers]
        return max(stalls) > 4, f"no cut lasted over 0.5 s, and writers stalled for {stalls} s"


main(test)
