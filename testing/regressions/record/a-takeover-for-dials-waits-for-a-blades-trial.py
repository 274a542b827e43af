"""The standby takes over within 0.5 s from a switch that processor blades cannot dial or get pages from (docs/failures.md, "When the
standby takes over").

The active switch's host begins to drop new incoming connections, or with MODE=mtu large packets. That host also has a memory
blade, whose trial by the standby fails only after a second.

CONTROL=1 has no blade on the switches' hosts.
"""
# id: record-3 at 27a980e6
# variants: MODE=mtu
# timing: it measures a takeover

import time

from harness import CONTROL, MODE, SpreadRack, main, need, until

BESIDE = "" if CONTROL else ", memory = 1"
SHARES = {
    "c": 'controllers = ["ctl2"]\nracks.0 = { processors = 1, memory = 2 }',
    "a": f'controllers = ["ctl0"]\nracks.0 = {{ switches = 1{BESIDE} }}',
    "b": f'controllers = ["ctl1"]\nracks.0 = {{ switches = 1{BESIDE} }}',
}
FAULT = "meta length gt 1200 drop" if MODE == "mtu" else "tcp flags syn / syn,ack drop"


def takeover():
    with SpreadRack(SHARES) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        rack.export("r")
        time.sleep(2)
        active = rack.part("active")
        rack.nft(active["host"], f"table ip cut {{ chain i {{ type filter hook input priority 0; iifname wire {FAULT}; }}; }}")
        began = time.time_ns()
        time.sleep(3)
        rack.heal()
        events = until("the events", rack.events)
        promoted = need([it for it in events if it["event"] == "promoted" and it["unix_ns"] > began], "no takeover")
        return round((promoted[0]["unix_ns"] - began) / 1e9, 2)


def test():
    seconds = [takeover() for _ in range(3)]
    return min(seconds) > 0.6, f"the takeovers came after {seconds} s"


main(test)
