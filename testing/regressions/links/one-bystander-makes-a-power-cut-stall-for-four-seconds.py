# id: field-15
"""A silent blade is declared dead after 1 s (C8). Only a full network should lengthen that.

The active switch's host loses power. One region has a copy there. Another has none, and its writer makes about 700 requests a second, which is
3 MB. If the new switch takes that for a full network, the first region's writes wait 4 s. CONTROL=1 has that writer make 50 requests a second.
"""

import time

from flaps import SHARES, longest_stall, start_writer
from harness import CONTROL, SpreadRack, inside, main, say, sh
from scene import whole


def test():
    with SpreadRack(SHARES | {"c": 'controllers = ["ctl2"]\nracks.0 = { memory = 1 }'}) as rack:
        whole(rack, 9)
        host, other = rack.part("active")["host"], rack.part("standby")["host"]
        writers = []
        for name, first, gap in [("hurt", host, 0.01), ("bystander", other, 0.02 if CONTROL else 0.001)]:
            rack("region", "create", name, "--size", "8MiB", "--on", f"{first}-r0-mem0,c-r0-mem0")
            writers.append(start_writer(rack.export(name)[0], gap))
        time.sleep(3)
        began = time.monotonic()
        sh(*inside("hub", "ip", "link", "set", f"to-{host}", "nomaster"))
        rack.cut_power(host)
        time.sleep(6)
        say(*(it["cause"] for it in rack.events() if it["event"] == "declared"))
        stall, rate = longest_stall(writers[0], began), sum(it > began for it in writers[1]) / 6
        return stall > 2.5, f"beside {rate:.0f} requests a second, writes stalled for {stall:.2f} s"


main(test)
