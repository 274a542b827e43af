#!/usr/bin/python3
"""A volume of two extents forks, and its later copy has writes in the first only. The operator chooses the backup, writes
to the second extent, and switches back.

That must be refused, or leave the volume as the later copy was. No file system survives one extent of each side.
CONTROL=1 gives the later copy writes in both extents.
"""

import os

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack
from regressions.storage.backups import PAGES, REPLICAS, back_up, put_back

OLD, NEW = "r0-disk0", "r0-disk1"
FIRST, SECOND = 0, 16384


def store(rack, version, *extents):
    handle = rack.open("v")
    for extent in extents:
        fill(handle, extent, PAGES, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def test(rack):
    rack.up("--blade-size", "2GiB")
    rack.spec("[class.kept]\nreplicas = 1\n")
    rack.fw("volume", "create", "v", "--size", "128MiB", "--fate", "kept", "--on", OLD)
    store(rack, 1, FIRST, SECOND)
    rack.fw("down")
    back_up(rack, "old", [*REPLICAS, OLD])
    rack.up_again()
    rack.healthy("v")
    rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW)
    store(rack, 2, FIRST, *[SECOND] * CONTROL)
    rack.fw("down")
    put_back(rack, "old", [*REPLICAS, OLD])
    rack.up_and_accept()
    if not rack.wait(lambda: rack.has_forked("v"), 10):
        raise SetUpFailed("there is no fork to settle")

    rack.fw("volume", "choose", "v", OLD, "--mix")
    store(rack, 3, SECOND)
    chosen = rack.fw("volume", "choose", "v", NEW, *["--mix"] * ("INSIST" in os.environ), check=False)
    if chosen.returncode and "--mix" not in chosen.stderr:
        raise SetUpFailed(chosen.stderr)
    expected = [(FIRST, 1), (SECOND, 3)] if chosen.returncode else [(FIRST, 2), (SECOND, 1 + CONTROL)]
    rack.healthy("v")
    handle = rack.open("v")
    bad = [sum(map(len, check(handle, at, PAGES, version))) for at, version in expected]
    return any(bad), f"the extents have {bad} pages of the wrong side; {(chosen.stdout + chosen.stderr).strip()}"


main_with_rack(test)
