# id: links-5 at 0ef09670
"""One lasting cut should cost a blade one death, and should not fail tasks that start after it.

A memory blade's host is cut off from the active switch, and the standby from the processor blade, so that no takeover helps.
After the blade's death, new `process` regions and tasks are made. CONTROL=1 cuts the blade off from both switches.
"""

import time

from harness import CONTROL, SpreadRack, main, say, until
from scene import Client, deaths, whole

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
    "c": "racks.0 = { memory = 1 }",
    "g": 'controllers = ["ctl2"]\nracks.0 = { memory = 2 }',
    "d": "racks.0 = { processors = 1 }",
}


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 9)
        rack("region", "create", "r", "--size", "8MiB")
        user = Client(rack.export("r", "--name", "user")[0])
        until("work", lambda: user.rounds > 30)
        active, standby, began = rack.part("active"), rack.part("standby"), time.time()
        rack.cut([standby["host"]], ["d"])
        rack.cut(["c"], [active["host"], standby["host"]] if CONTROL else [active["host"]])
        until("the first death", lambda: any(it["part"] == "c-r0-mem0" and it["event"] == "declared" for it in rack.events()))
        for n in range(20):
            rack("region", "create", f"r{n}", "--size", "1MiB", "--fate", "process")
            if not rack.attempt("export", f"r{n}", "--name", f"late{n}", "--fate", "process", "--socket", rack.path(f"s{n}")).returncode:
                Client(f"nbd+unix:///r{n}?socket={rack.path(f's{n}')}", gap=0.1)
            time.sleep(0.05 * n)
        say(user)
        found = deaths(rack, began)
        count, failed = sum(it["part"] == "c-r0-mem0" for it in found), [task for it in found for task in it["tasks"]]
        return count > 1 or failed, f"the blade died {count} times; later tasks that failed: {failed}"


main(test)
