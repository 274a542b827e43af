"""An incomplete backup must leave the folder as restorable as it was.

It keeps an earlier volume that has been deleted since, and whose class has been removed. CONTROL=1 keeps the class."""

from harness import CONTROL, need
from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write


def test(rack):
    saved = rack.root / "saved"
    rack.up()
    rack.spec("[class.gold]\nreplicas = 2\n")
    rack("volume", "create", "trial", "--size", "16MiB", "--fate", "gold")
    rack("volume", "create", "db", "--size", "16MiB")
    write(rack, 1, "db")
    rack("backup", saved)
    rack("volume", "delete", "trial")
    if not CONTROL:
        rack.spec("version = 1\n")
    rack("down")
    for disk in "r0-disk0", "r0-disk1":
        rack.flip_page(disk, 0, 1)
    rack.up_again()
    need("could not save volume db " in rack.attempt("backup", saved).stderr, "a backup that cannot save the volume")
    done = rack.attempt("restore", saved)
    return done.returncode or not reads(rack, 1, "db"), f"restore exited with {done.returncode}: {done.stderr.splitlines()[-1:]}"


main_with_rack(test, 100)
