#!/usr/bin/python3
# id: ops-9
"""`volume move` to a blade whose disk is full blames a death. Once room is made and a move has succeeded, `status` still
says that the disk is full. CONTROL=1 leaves the room there from the start."""

import shutil

from harness import CONTROL, MIB, SetUpFailed
from harness.disks import connect
from regressions.storage.area import fill, main_with_rack, sh

SMALL = "r0-disk2"


def test(rack):
    rack.up(storage=3, disks=lambda part: part == SMALL and rack.own_disk(part, 400))
    ballast, faults = rack.folder(SMALL) / "ballast", []
    rack.fw("volume", "create", "large", "--size", "128MiB", "--on", "r0-disk0,r0-disk1")
    large = connect(rack.export("large")[0])
    fill(large, 0, 24_000), large.flush()
    move = "volume", "move", "large", "--from", "r0-disk1", "--to", SMALL
    if not CONTROL:
        sh("fallocate", "--length", str(shutil.disk_usage(rack.folder(SMALL)).free - 80 * MIB), str(ballast))
        if not (refused := rack.fw(*move, check=False)).returncode:
            raise SetUpFailed("the move did not meet a full disk")
        faults += [f"the move said {refused.stderr.strip()!r}"] * ("no room" not in refused.stderr)
        ballast.unlink()
    rack.fw(*move)
    if note := rack.part(SMALL)["cause"]:
        faults.append(f"after a move that fitted, the note is {note!r}")
    return bool(faults), "; ".join(faults) or "the move and the note were true"


main_with_rack(test)
