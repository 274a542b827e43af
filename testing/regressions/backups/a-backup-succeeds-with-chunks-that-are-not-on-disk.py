# id: backup-9 at 0ef09670
"""A backup that exits with 0 is on its disk, and the earlier one stays whole until it is.

MODE=retry (the default): the backup's disk, ext4 on a thin image, fails writes for a while. That backup fails, as it should.
The disk is mended and the backup is repeated, with success. The disk is unmounted cleanly, and mounted again.
MODE=fuse: the folder is reached through FUSE (bindfs, standing in for sshfs and the like). The disk behind that loses power
7 s after a backup has succeeded, which is shown by a copy of its image.
CONTROL=1: the disk does not fail; with MODE=fuse, the power is cut and there is no FUSE.
"""
# variants: MODE=fuse

import time

from harness import CONTROL, MODE, need
from regressions.storage.area import check, fill, main_with_rack, sh

PAGES = 4096


def test(rack):
    def write(version):
        handle = rack.open("v")
        fill(handle, 0, PAGES, version)
        handle.flush()
        handle.shutdown()
        rack("stop", rack.last_export)

    pool, disk, front, later = (rack.root / it for it in ("pool", "disk", "front", "later"))
    image = pool / "image"
    sh("mkdir", pool, disk, front, later)
    sh("mount", "-t", "tmpfs", "-o", "size=300m", "pool", pool)
    sh("truncate", "--size", "128M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    sh("fallocate", "--length", "128M", image)
    sh("mount", "-o", "loop", image, disk)
    saved = disk / "saved"
    if MODE == "fuse" and not CONTROL:
        sh("bindfs", disk, front)
        saved = front / "saved"

    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(1)
    rack("backup", saved)
    sh("sync", "--file-system", disk)
    write(2)
    if MODE != "fuse" and not CONTROL:
        # Only the file system's free blocks become holes, and the pool has no room for them.
        sh("fstrim", disk)
        sh("mount", "-o", f"remount,size={image.stat().st_blocks * 512 + 65536}", pool)
        failed = rack.attempt("backup", saved)
        need(failed.returncode, "the disk did not fail")
        print(failed.stderr.strip())
        sh("mount", "-o", "remount,size=300m", pool)
    done = rack.attempt("backup", saved)

    if MODE == "fuse":
        time.sleep(7)
    else:
        sh("umount", disk)
    sh("cp", image, pool / "copy")
    sh("mount", "-o", "loop", pool / "copy", later)
    rack("volume", "delete", "v")
    restore = rack.attempt("restore", later / "saved")
    versions = [2] if done.returncode == 0 else [1, 2]
    is_back = restore.returncode == 0 and any(check(rack.open("v"), 0, PAGES, it) == ([], []) for it in versions)
    return not is_back, (
        f"backup exits with {done.returncode}: {(done.stdout + done.stderr).strip()}; "
        f"restore says: {(restore.stdout + restore.stderr).strip()}"
    )


main_with_rack(test, 110)
