# id: record-2 at 0ef09670
"""A takeover kills no task (C16), also if the network loses one packet meanwhile.

The active switch is killed, and exactly one packet is dropped: the first SYN from the processor's host to the standby.
CONTROL=1 drops nothing. MODE=power takes the switch's whole host away, and MODE=restart only runs `fatewire restart` on the switch.
"""
# variants: MODE=power

import re
import time

from harness import CONTROL, MODE, SpreadRack, inside, main, need, say, sh, until
from harness.disks import connect, read, write
from harness.namespaces import is_healthy

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
    "c": 'controllers = ["ctl2"]\nracks.0 = { memory = 2 }',
    "d": "racks.0 = { processors = 1 }",
}


def test():
    with SpreadRack(SHARES, home="d") as rack:
        until("a whole rack", lambda: len(rack.rows("parts")) == 8 and is_healthy(rack.status()))
        rack("region", "create", "r", "--size", "1MiB")
        disk = connect(rack.export("r", "--name", "user")[0])
        need(write(disk, b"kept"), "the first write")
        time.sleep(2)
        active, standby = rack.part("active"), rack.part("standby")
        if not CONTROL:
            first_syn = f"ip saddr {rack.address['d']} tcp dport {standby['address'].split(':')[1]} tcp flags == syn"
            rule = f"{first_syn} numgen inc mod 1000000 == 0 counter drop"
            rack.nft(standby["host"], f"table ip once {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}")
        if MODE == "power":
            sh(*inside("hub", "ip", "link", "set", f"to-{active['host']}", "nomaster"))
            rack.cut_power(active["host"])
        elif MODE == "restart":
            rack[active["host"]]("restart", active["name"])
        else:
            rack[active["host"]].kill(active["name"])
        time.sleep(6)
        dropped = re.findall(r"packets (\d+)", sh(*inside(standby["host"], "nft", "list", "ruleset")).stdout)
        need(CONTROL or dropped == ["1"], f"one packet should have been dropped: {dropped}")
        deaths = [it for it in rack.events() if it["event"] == "declared"]
        for it in deaths:
            say(f"+{(it['unix_ns'] - deaths[0]['unix_ns']) / 1e9:.3f} s", it["cause"], it["tasks"])
        causes = [it["cause"] for it in deaths if it["tasks"] or "switch" not in it["part"]]
        found = read(disk, 4, seconds=10)
        return causes or found != b"kept", f"after a takeover and {len(dropped)} lost packet, the task read {found}; other deaths: {causes}"


main(test)
