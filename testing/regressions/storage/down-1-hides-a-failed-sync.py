#!/usr/bin/python3
"""`down` must fail, and name the blade, if a storage blade's last sync fails. CONTROL=1 lets the sync succeed."""

from rig import *


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 16)
    disk.flush()
    rack.fw("stop", rack.task)
    if not CONTROL:
        rack.tell("r0-disk0", "syncs 0")
    done = rack.fw("down", check=False)
    named = [part for part in ("r0-disk0", "r0-disk1") if part in done.stderr]
    rack.tell("r0-disk0", "syncs -1")
    rack.again()
    rack.healthy("v")
    rack.fw("down")
    expected = (0, []) if CONTROL else (1, ["r0-disk0"])
    return (done.returncode, named) != expected, f"`down` exited with {done.returncode}: {done.stderr.strip()}"


main(test)
