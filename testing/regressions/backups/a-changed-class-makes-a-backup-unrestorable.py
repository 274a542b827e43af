# id: backup-20 at 0ef09670
"""A backup that has succeeded can be restored.

A volume's class is later made `taintable`, for the sake of regions that use it too. `fate apply` and `backup` both succeed.
CONTROL=1 leaves the class alone.
"""

from harness import CONTROL
from regressions.storage.area import StorageRack, main_with_rack
from regressions.storage.backups import reads, write


def test(old):
    old.up()
    old.spec("[class.app]\nreplicas = 2\n")
    old("volume", "create", "state", "--size", "16MiB", "--fate", "app", "--tenant", "ann")
    old("volume", "create", "v", "--size", "16MiB")
    write(old, 1)
    if not CONTROL:
        old.spec("[class.app]\nreplicas = 2\ntaintable = true\n", check=False)
    if (backup := old.attempt("backup", old.path("saved"))).returncode:
        return False, f"the backup is refused: {backup.stderr.strip()}"
    old("down")

    new = StorageRack()
    new.up()
    restore = new.attempt("restore", old.path("saved"))
    names = [it["name"] for it in new.rows("volumes")]
    is_back = {"state", "v"} <= set(names) and reads(new, 1)
    return not is_back, f"restore says {(restore.stderr or restore.stdout).strip()!r}; the rack has {names}"


main_with_rack(test, 110)
