#!/usr/bin/python3
# id: copies-3
"""On a file system without FIEMAP, a blade that has restarted after a trim has no reserve.

Each blade has its own tmpfs. A volume is partly trimmed, the rack restarts while there is room, and other files then
fill the disks. Overwrites must still work, but the first one stops both blades.

CONTROL=1 leaves out the trim."""

import subprocess

import nbd
from harness import CONTROL, PAGE
from regressions.storage.area import check, fill, main_with_rack, sh

DISKS = ["r0-disk0", "r0-disk1"]
KEPT, TRIMMED = 4096, 50_000


def test(rack):
    def own_tmpfs(part):
        sh("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", rack.folder(part))

    rack.up(storage=2, disks=own_tmpfs)
    rack.fw("volume", "create", "v", "--size", "400MiB")
    disk = rack.open("v")
    fill(disk, 0, KEPT)
    for at in range(KEPT, KEPT + TRIMMED, 5000):
        disk.pwrite(b"x" * (5000 * PAGE), at * PAGE)
    disk.flush()
    if not CONTROL:
        disk.trim(TRIMMED * PAGE, KEPT * PAGE)
    fill(disk, 0, 1)
    disk.flush()
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    disk = rack.open("v")
    fill(disk, 0, 1)
    disk.flush()
    for part in DISKS:
        other = rack.folder(part) / "other"
        subprocess.run(["dd", "if=/dev/zero", f"of={other}", "bs=4k"], capture_output=True, check=False)
    try:
        fill(disk, 0, KEPT, 1)
        disk.flush()
    except nbd.Error as error:
        return True, f"an overwrite failed, and the blades are {[rack.part(p)['state'] for p in DISKS]}: {error}"
    failed, wrong = check(disk, 0, KEPT, 1)
    return bool(failed or wrong), f"overwrites work on the full disks; unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
