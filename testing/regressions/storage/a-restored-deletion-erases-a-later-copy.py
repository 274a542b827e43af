#!/usr/bin/python3
"""A copy that was set aside is deleted while its blade is down, and a backup is taken. The blade returns, and the volume
moves to it. The log and the old blade then go back to the backup, which still has the deletion pending.

The deletion was for another copy, so the later one must be kept. CONTROL=1 takes the backup once the deletion is done.
"""

import time

from harness import CONTROL, SetUpFailed
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, write

OLD, NEW = "r0-disk0", "r0-disk1"


def move(rack):
    if not rack.wait(lambda: rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW), 20):
        raise SetUpFailed("the volume did not move")


def restore(rack, label):
    rack.fw("down")
    put_back(rack, label, [*REPLICAS, OLD])
    rack.up_and_accept()


def save(rack, label):
    rack.fw("down")
    back_up(rack, label, [*REPLICAS, OLD])
    rack.up_again()
    rack.healthy("v")


def test(rack):
    rack.up()
    rack.spec("[class.kept]\nreplicas = 1\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", OLD)
    write(rack, 1)
    save(rack, "first")
    move(rack)
    write(rack, 2)
    restore(rack, "first")
    if not rack.wait(lambda: rack.has_forked("v"), 10):
        raise SetUpFailed("there is no fork to settle")
    rack.fw("volume", "choose", "v", OLD)

    if not CONTROL:
        rack.kill(NEW)
    rack.fw("volume", "delete-copy", "v", NEW)
    time.sleep(1)
    save(rack, "second")
    move(rack)
    write(rack, 3)
    restore(rack, "second")

    rack.wait(lambda: rack.has_forked("v"), 10)
    before = rack.volume("v")["state"]
    chosen = rack.fw("volume", "choose", "v", NEW, check=False)
    is_kept = chosen.returncode == 0 and reads(rack, 3)
    return not is_kept, f"the volume is {before}, and choosing {NEW} says: {(chosen.stdout + chosen.stderr).strip()}"


main_with_rack(test)
