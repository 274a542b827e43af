#!/usr/bin/python3
"""A volume is made after a backup, and the controller's logs go back to that.

Its copies must stay until the operator erases them, which must give their room back and harm no other volume.
CONTROL=1 keeps the logs, and deletes the volume.
"""

import json

from harness import CONTROL, MIB
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, room, write

BLADES, SIZE = ("r0-disk0", "r0-disk1"), 96 * MIB


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "1MiB")
    write(rack, 1)
    rack.fw("down")
    back_up(rack, "old", REPLICAS)
    rack.up_again()
    rack.fw("volume", "create", "later", "--size", 4 * SIZE)
    handle = rack.open("later")
    for at in range(0, 4 * SIZE, MIB):
        handle.pwrite(b"x" * MIB, at)
    handle.shutdown()
    rack.fw("down")
    put_back(rack, "old", [] if CONTROL else REPLICAS)
    rack.up_and_accept()
    before = [room(rack, blade) for blade in BLADES]

    def listed():
        done = rack.fw("volume", "prune", "--json", check=False)
        return sorted(it["blade"] for it in json.loads(done.stdout or "{}").get("forgotten", []))

    if CONTROL:
        rack.fw("volume", "delete", "later")
    elif not rack.wait(lambda: listed() == list(BLADES), 10) or min(before) < 4 * SIZE:
        return True, f"the blades take {before} bytes, and the forgotten copies that can be found are on {listed()}"
    rack.fw("volume", "prune", "--erase")
    is_freed = rack.wait(lambda: all(room(rack, blade) < was - SIZE for blade, was in zip(BLADES, before)), 20)
    return not (is_freed and listed() == [] and reads(rack, 1)), f"the room is back: {is_freed}"


main_with_rack(test)
