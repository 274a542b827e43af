#!/usr/bin/python3
# id: storage-5
"""On a full disk, a blade that restarts has forgotten which of its free slots have room.

Each blade has its own ext4 disk. A volume is written, its first part is trimmed, and other files then fill the disks.
Overwrites still work, as promised. After a plain `down` and `up` they must too.

CONTROL=1 leaves out the trim."""

import shutil
import subprocess

import nbd
from harness import CONTROL, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack

DISKS = ["r0-disk0", "r0-disk1"]
KEPT = 80_000  # the pages from here on stay


def test(rack):
    rack.up(storage=2, disks=lambda part: rack.own_disk(part, 500))
    rack.fw("volume", "create", "v", "--size", "400MiB")
    disk = rack.open("v")
    for at in range(0, KEPT, 4000):
        disk.pwrite(b"x" * (4000 * PAGE), at * PAGE)
    fill(disk, KEPT, 4096)
    disk.flush()
    if not CONTROL:
        disk.trim(KEPT * PAGE, 0)
    fill(disk, KEPT, 1)
    disk.flush()
    for part in DISKS:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={rack.folder(part)}/other", "bs=64k", "conv=fsync"],
            capture_output=True,
            check=False,
        )
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={rack.folder(part)}/other2", "bs=4k", "conv=fsync"],
            capture_output=True,
            check=False,
        )
        say(part, "has", shutil.disk_usage(rack.folder(part)).free, "bytes free")
    fill(disk, KEPT, 4096, 1)
    disk.flush()
    say("overwrites work on the full disks")
    rack.fw("down")
    say(rack.up_again(check=False).stderr.strip())
    try:
        disk = rack.open("v")
        disk.pread(PAGE, KEPT * PAGE)
        failed, wrong = check(disk, KEPT, 4096, 1)
        fill(disk, KEPT, 4096, 2)
        disk.flush()
    except (nbd.Error, SetUpFailed) as error:
        return True, f"blades: {[rack.part(p)['state'] for p in DISKS]}; volume: {rack.volume('v')['state']}; {error}"
    return bool(failed or wrong), f"overwrites work after the restart; unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
