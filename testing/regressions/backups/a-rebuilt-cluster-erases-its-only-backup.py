# id: backup-6 at 0ef09670
"""After a cluster has lost all its disks, its nightly backup does not erase the only copy of the data.

The disk with the parts' folders (`parts/`) is replaced by an empty one. The secret, which is elsewhere, is kept. `up` starts
an empty cluster without a word, and the nightly backup runs before anybody has restored.
CONTROL=1 loses the secret too, so that the backup is refused as another cluster's.
"""

import os
import shutil

from harness import CONTROL
from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write


def test(rack):
    saved = rack.path("saved")
    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    rack("backup", saved)
    rack("down")
    if CONTROL:
        shutil.rmtree(rack.dir)
        rack.up()
    else:
        for part in (rack.dir / "parts").iterdir():
            shutil.rmtree(part)
        up = rack.up_again(check=False)
        if up.returncode:
            return False, f"`up` is refused: {up.stderr.strip()}"

    nightly = rack.attempt("backup", saved)
    restore = rack.attempt("restore", saved)
    is_back = restore.returncode == 0 and rack.named("volumes", "v") and reads(rack, 1)
    return not is_back, (
        f"backup exits with {nightly.returncode}: {(nightly.stdout + nightly.stderr).strip()}; "
        f"{len(os.listdir(saved + '/fatewire-chunks'))} chunks are left; restore says: {(restore.stdout + restore.stderr).strip()}"
    )


main_with_rack(test, 100)
