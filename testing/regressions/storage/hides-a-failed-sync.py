#!/usr/bin/python3
# id: down-1
# variants: COMMAND=restart
"""`down` and `restart` must fail, and name the blade, if a storage blade's last sync fails.
CONTROL=1 lets the sync succeed."""

import os

from harness import CONTROL
from regressions.storage.area import fill, main_with_rack


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 16)
    disk.flush()
    rack.fw("stop", rack.last_export)
    if not CONTROL:
        rack.tell("r0-disk0", "syncs 0")
    command = ["restart", "r0-disk0"] if os.environ.get("COMMAND") == "restart" else ["down"]
    done = rack.fw(*command, check=False)
    named = [part for part in ("r0-disk0", "r0-disk1") if f"{part} stopped without a last sync" in done.stderr]
    rack.tell("r0-disk0", "syncs -1")
    rack.up_again()
    rack.healthy("v")
    rack.fw("down")
    expected = (0, []) if CONTROL else (1, ["r0-disk0"])
    return (done.returncode, named) != expected, f"`{command[0]}` exited with {done.returncode}: {done.stderr.strip()}"


main_with_rack(test)
