# id: backup-16 at 0ef09670
"""After a backup has failed for lack of room, one that fits succeeds.

The backup's disk has 48 MiB, and the backup takes 8. A tenant makes a volume of 64 MiB, so the next backup fills the disk and fails.
That volume is deleted, and the small one is written.
CONTROL=1 runs no backup while the large volume exists.
"""

import os

from harness import CONTROL, need
from regressions.storage.area import fill, main_with_rack, sh


def test(rack):
    def write(name, pages, version):
        handle = rack.open(name)
        fill(handle, 0, pages, version)
        handle.flush()
        handle.shutdown()
        rack("stop", rack.last_export)

    saved = rack.path("saved")
    os.mkdir(saved)
    sh("mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "backups", saved)
    rack.up()
    rack("volume", "create", "v", "--size", "8MiB")
    write("v", 2048, 1)
    rack("backup", saved)

    rack("volume", "create", "large", "--size", "64MiB")
    write("large", 16384, 2)
    if not CONTROL:
        need(rack.attempt("backup", saved).returncode, "the large backup fitted")
    rack("volume", "delete", "large")
    write("v", 1, 3)

    last = [rack.attempt("backup", saved) for _ in range(3)][-1]
    return last.returncode, (
        f"the third backup of 8 MiB onto a disk of 48 MiB says: {(last.stderr or last.stdout).strip()}; "
        f"the folder has {len(os.listdir(saved + '/fatewire-chunks'))} chunks, and its backup needs 2"
    )


main_with_rack(test, 110)
