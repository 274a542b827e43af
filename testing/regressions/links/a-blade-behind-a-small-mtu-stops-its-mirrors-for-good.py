# id: links-2 at 0ef09670
"""Given a majority, a switch and a current copy, service resumes by itself (P10).

Packets over 1,400 bytes to one host of blades vanish, as behind a port with too small an MTU. The mirrors on the
other host are sound. The first 25 s are left to the rack, to declare both blades dead. The next 35 s are measured. CONTROL=1 drops nothing.
"""

import time

from harness import CONTROL, SpreadRack, main, say, until
from scene import SHARES, Client, Program, deaths, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("region", "create", "r", "--size", "8MiB")
        rack("volume", "create", "v", "--size", "8MiB")
        users = {"region": Client(rack.export("r")[0]), "volume": Client(rack.export("v")[0])}
        users["program"] = Program(rack, "d", "p", rack.build("selfcheck.c"))
        until("work", lambda: all(it.rounds > 30 for it in users.values()))
        began = time.time()
        for host in () if CONTROL else "abgd":
            rack.drop(host, "c", "meta length gt 1400 drop")
        time.sleep(25)
        served = dict.fromkeys(users, 0)
        for _ in range(70):
            before = {name: it.rounds for name, it in users.items()}
            time.sleep(0.5)
            served = {name: served[name] + 0.5 * (it.rounds > before[name]) for name, it in users.items()}
        for name, it in users.items():
            say(name, it)
        count = len(deaths(rack, began))
        return min(served.values()) < 12, f"{count} deaths; of the last 35 s, these many had any progress: {served}"


main(test)
