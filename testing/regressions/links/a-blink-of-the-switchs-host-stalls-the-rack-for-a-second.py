# id: field-14
"""After a cut of 0.2 s, service resumes about as soon as the network does (P10).

The hosts are laid out as in packaging/topology.toml, with the tasks on a fourth. The active switch's host loses all packets for 0.22 s. The
standby takes over within the cut, and dials that host's blades. TCP repeats a first packet only after a second, which would stall writes
for five times the cut. MODE=flap repeats the cut every second, where each repeat is lost again and the stall would be 4 s.
CONTROL=1 cuts the standby's host instead.
"""
# variants: MODE=flap

import time

from flaps import SHARES, longest_stall, start_writer
from harness import CONTROL, MODE, SpreadRack, main, say
from scene import whole

CUT_MS, CUTS = 220, 8 if MODE == "flap" else 1


def test():
    with SpreadRack(SHARES) as rack:
        whole(rack, 8)
        rack("region", "create", "r", "--size", "8MiB")
        times = start_writer(rack.export("r")[0], 0.01)
        time.sleep(3)
        host, began = rack.part("standby" if CONTROL else "active")["host"], time.monotonic()
        chains = " ".join(f"chain {hook} {{ type filter hook {hook} priority 0; {way} @cut drop; }};" for hook, way in [("input", "iifname"), ("output", "oifname")])
        rack.nft(host, f"table ip x {{ set cut {{ type ifname; flags timeout; }}; {chains} }}")
        for n in range(CUTS):
            time.sleep(max(0, began + 0.2 + n - time.monotonic()))
            rack.nft(host, f'add element ip x cut {{ "wire" timeout {CUT_MS}ms }}')
        time.sleep(3)
        stall = longest_stall(times, began)
        say(*(event["cause"] for event in rack.events() if event["event"] == "declared"))
        return stall > (2.5 if MODE == "flap" else 0.9), f"{CUTS} cuts of {CUT_MS} ms stalled writes for {stall:.2f} s"


main(test)
