# id: outside-12 at 0ef09670
"""The storage blades are on XFS, and the operator copies their folders with a plain `cp -a`. That shares their blocks.
Later the disk is nearly full. Overwrites must work (U61), or at least be refused by blades that stay up. CONTROL=1 copies with --reflink=never."""

import os

from harness import CONTROL, MIB, Rack, main, need, own_mounts, sh
from harness.disks import connect, write

BLADES, MIBS = ["r0-disk0", "r0-disk1"], 96


def write_all(rack):
    disk, done = connect(rack.export("data", "--name", "disk")[0]), 0
    while done < MIBS and write(disk, os.urandom(MIB), done * MIB, seconds=10, flush=True):
        done += 1
    rack.attempt("stop", "disk", timeout=5)
    return done


def test():
    rack = Rack()
    image, disk = rack.root / "image", rack.root / "disk"
    disk.mkdir()
    sh("truncate", "-s", "768M", image), sh("mkfs.xfs", "-q", image), sh("mount", "-o", "loop", image, disk)
    rack.up("--storage", 2)
    rack("down")
    for blade in BLADES:
        sh("mv", rack.folder(blade), disk / blade)
        rack.folder(blade).symlink_to(disk / blade)
    rack.up_again()
    rack("volume", "create", "data", "--size", f"{MIBS}MiB")
    need(write_all(rack) == MIBS, "the volume could not be filled")
    rack("down")

    for blade in BLADES:
        sh("cp", "-a", *(["--reflink=never"] if CONTROL else []), disk / blade, disk / f"{blade}.saved")
    sh("sync", "-f", disk)
    room = os.statvfs(disk)
    sh("fallocate", "-l", room.f_bavail * room.f_frsize - 17 * MIB, disk / "other")
    rack.up_again()
    done = write_all(rack)
    gone = [blade for blade in BLADES if not rack.pid(blade)]
    return gone, f"{done} of {MIBS} MiB were overwritten, and the blades {gone} have exited"


own_mounts()
main(test)
