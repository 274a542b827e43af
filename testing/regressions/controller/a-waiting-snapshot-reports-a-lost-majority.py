# id: control-13 at 0ef09670
"""A snapshot waits for a minute for its volume, and does not report a lost majority while every replica is well.

Sixteen commands wait for up to 45 s for the storage blades. Nothing is done to the controller.
CONTROL=1 starts the blades after a second, before any command's first 3 s are over.
"""

from harness import CONTROL, PIPED, Rack, finish, main, until, wait
from old_logs import SMALL

DISKS = "r0-disk0", "r0-disk1"


def test():
    with Rack(*SMALL) as rack:
        terms = lambda: [it["racks"][0]["term"] for it in rack.json("controller", "list")]
        rack("volume", "create", "data", "--size", "4MiB")
        rack.kill(*DISKS)
        until("the outage", lambda: rack.volume("data")["state"] == "unavailable")
        before = terms()
        commands = [rack.launch(*rack.argv("volume", "snapshot", f"data@{number}"), **PIPED) for number in range(16)]
        wait(lambda: sum(it.poll() is not None for it in commands) > 2, 1 if CONTROL else 45)
        rack.start(*DISKS)
        last_lines = [finish(it, 20)[1].splitlines()[-1] for it in commands]
        wrong = [line for line in last_lines if "no controller majority" in line]
        return wrong, f"{len(wrong)} of 16 failed with {wrong[:1]}; the replicas' terms went from {before} to {terms()}"


main(test)
