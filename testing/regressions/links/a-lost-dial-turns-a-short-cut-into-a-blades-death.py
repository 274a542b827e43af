"""A blade that is out of reach for less than half of its `silence` lives (C8).

Host c has a memory blade, with an unmirrored region. It resets the switches' connections for 0.15 s, as a firewall does while it
reloads, and then loses their packets for 0.25 s. The kernel times both. CONTROL=1 only loses packets.
"""

import time

from harness import CONTROL, SpreadRack, main, need, say, until
from harness.disks import connect, read, write

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
    "c": "racks.0 = { memory = 1 }",
    "d": 'controllers = ["ctl2"]\nracks.0 = { processors = 1, memory = 1 }',
}
BLADE = "c-r0-mem0"


def test():
    with SpreadRack(SHARES, home="d") as rack:
        until("a standby", lambda: "standby" in {part["role"] for part in rack.rows("parts")})
        rack("region", "create", "r", "--size", "8MiB", "--fate", "unmirrored", "--on", BLADE)
        disk = connect(rack.export("r", "--name", "user")[0])
        need(write(disk, b"kept"), "the write")
        time.sleep(2)

        def switches(name, ms):
            elements = ", ".join(f"{rack.address[host]} timeout {ms}ms" for host in "ab")
            return f"set {name} {{ type ipv4_addr; flags timeout; elements = {{ {elements} }}; }};"

        reset = "drop" if CONTROL else "meta l4proto tcp reject with tcp reset"
        rules = f"type filter hook input priority 0; ip saddr @early {reset}; ip saddr @late drop;"
        rack.nft("c", f"table ip x {{ {switches('early', 150)} {switches('late', 400)} chain i {{ {rules} }}; }}")
        time.sleep(3)
        deaths = [event for event in rack.events() if event["event"] == "declared"]
        say(*(event["cause"] for event in deaths))
        state, found = rack.region("r")["state"], read(disk, 4)
        is_dead = any(event["part"] == BLADE for event in deaths)
        return is_dead, f"after a cut of 0.4 s the region is {state}, and its page reads as {found}"


main(test)
