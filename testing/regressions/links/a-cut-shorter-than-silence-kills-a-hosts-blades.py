"""A host that is cut off for three quarters of `silence` keeps its blades and its tasks (C8, P7).

Host c loses all packets for 0.72 s, and nothing else happens. The kernel times that. CONTROL=1 cuts it off for 0.2 s.
"""

import time

from harness import CONTROL, SpreadRack, main, until

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
    "c": "racks.0 = { processors = 1, memory = 1, storage = 1 }",
    "d": 'controllers = ["ctl2"]\nracks.0 = { processors = 1, memory = 1 }',
}
MS = 200 if CONTROL else 720
PORTS = f'set off {{ type ifname; flags timeout; elements = {{ "to-c" timeout {MS}ms }}; }};'
RULES = "iifname @off meta protocol ip drop; oifname @off meta protocol ip drop;"
CUT = f"flush ruleset\ntable bridge x {{ {PORTS} chain f {{ type filter hook forward priority 0; {RULES} }}; }}"


def test():
    with SpreadRack(SHARES, home="c") as rack:
        until("a standby", lambda: "standby" in {part["role"] for part in rack.rows("parts")})
        rack("region", "create", "r", "--size", "8MiB")
        rack.export("r", "--name", "user")
        for _ in range(6):
            time.sleep(1.53)
            rack.nft("hub", CUT)
            time.sleep(1.7)
            declared = [it for it in rack.events() if it["event"] == "declared"]
            if deaths := [(it["cause"], it["tasks"]) for it in declared if "switch" not in it["part"]]:
                break
        return deaths, f"after cuts of {MS} ms, these were declared dead: {deaths}"


main(test)
