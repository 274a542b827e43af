# id: backup-2 at 0ef09670
"""After a `restore` that exits with 0, every volume has what the backup has.

A backup with one service is restored into a new cluster. The service's program is not installed yet, so the command
says that the volumes are restored and the task has not started. The operator installs it, starts it by hand, and goes
on. Later a volume is overwritten by mistake, and the operator restores the same backup again.
CONTROL=1 installs the program before the first restore.
"""

import os
import shutil

from harness import CONTROL, need
from regressions.storage.area import StorageRack, main_with_rack
from regressions.storage.backups import reads, write


def test(old):
    saved, program = old.path("saved"), old.path("server")
    service = "run", "--local", "16MiB", "--detach", "--name", "web", "--", program, "1000"
    shutil.copy(shutil.which("sleep"), program)
    old.up()
    old("volume", "create", "v", "--size", "1MiB")
    write(old, 1)
    old(*service)
    old("backup", saved)
    old("down")

    new = StorageRack()
    new.up()
    if CONTROL:
        new("restore", saved)
    else:
        os.rename(program, program + ".away")
        print(new.attempt("restore", saved).stderr.strip())
        os.rename(program + ".away", program)
        new.attempt(*service)
    need(reads(new, 1), "the first restore did not bring the volume back")

    write(new, 2)
    new("down")
    new.up_again()
    new.healthy("v")
    again = new.attempt("restore", saved)
    if again.returncode != 0:
        return False, f"the second restore was refused: {again.stderr.strip()}"
    is_restored = reads(new, 1)
    return not is_restored, (
        f"restore exits with 0 and says {again.stdout.splitlines()[0]!r}; the volume has the backup's data: "
        f"{is_restored}; it has the data that was written over it: {reads(new, 2)}"
    )


main_with_rack(test, 170)
