# id: links-3 at 0ef09670
"""`status` says `healthy` only if nothing is waiting (O59), and nothing waits without saying why (P10).

Packets over 1,400 bytes to a processor blade's host vanish for 35 s. The active switch knows, since its trials of that blade fail.
CONTROL=1 drops nothing.
"""

import time

from harness import CONTROL, SpreadRack, main, say, until
from scene import SHARES, Client, Program, deaths, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("volume", "create", "v", "--size", "8MiB")
        users = Client(rack.export("v")[0]), Program(rack, "d", "p", rack.build("selfcheck.c"))
        until("work", lambda: all(it.rounds > 30 for it in users))
        rack.home, began = "g", time.time()
        for host in () if CONTROL else "abcg":
            rack.drop(host, "d", "meta length gt 1400 drop")
        time.sleep(35)
        summary, task = rack("status").splitlines()[0], rack.task("p")
        events = [it for it in rack.events() if it["unix_ns"] > began * 1e9]
        say(*users, len(events), "events")
        is_stalled = users[1].longest() > 30 and not deaths(rack, began) and task
        return is_stalled and "healthy" in summary, f"the program stood still for {users[1].longest():.0f} s, and `status` says '{summary}'"


main(test)
