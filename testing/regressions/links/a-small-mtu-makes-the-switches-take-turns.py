# id: links-9 at 0ef09670
"""The two switches cannot keep replacing each other (docs/failures.md), and service resumes by itself (P10).

Hosts a and b each have a switch, a processor blade and a memory blade, and c has only the third controller replica. Packets over
1,400 bytes to and from the standby's host vanish for 45 s. CONTROL=1 drops nothing.
"""

import time

from harness import CONTROL, SpreadRack, main, say, until
from scene import Client, deaths, whole

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, processors = 1, memory = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1, processors = 1, memory = 1 }',
    "c": 'controllers = ["ctl2"]',
}


def test():
    with SpreadRack(SHARES) as rack:
        whole(rack, 9)
        rack("region", "create", "r", "--size", "8MiB")
        rack("region", "create", "s", "--size", "8MiB")
        users = [Client(rack[host].export(name)[0]) for host, name in ("ar", "bs")]
        until("work", lambda: all(it.rounds > 60 for it in users))
        host, began = rack.part("standby")["host"], time.time()
        for other in () if CONTROL else SHARES.keys() - {host}:
            rack.drop(host, other, "meta length gt 1400 drop")
            rack.drop(other, host, "meta length gt 1400 drop")
        time.sleep(45)
        rack.heal()
        time.sleep(3)
        say(*users, [it["state"] for it in rack.rows("regions")])
        count = sum("switch" in (it["part"] or "") for it in deaths(rack, began))
        return count > 3, f"one lasting fault caused {count} takeovers in 45 s"


main(test)
