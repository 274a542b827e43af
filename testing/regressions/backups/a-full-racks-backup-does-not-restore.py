# id: backup-3 at 0ef09670
"""A rack's backup can be restored into a new, empty rack of the same shape.

Two blades of the default size, 1 TiB, hold one sparse volume of 1 TiB.
MODE=three: three blades hold two volumes of 512 GiB, which is all that leaves room for a rebuild.
CONTROL=1: the volume has 1023 GiB.
"""
# variants: MODE=three

from harness import CONTROL, MODE
from regressions.storage.area import StorageRack, main_with_rack
from regressions.storage.backups import reads, write

BLADES = 3 if MODE == "three" else 2
SIZES = {"v": 1023} if CONTROL else {"w": 512, "v": 512} if MODE == "three" else {"v": 1024}


def test(old):
    old.up(storage=BLADES)
    for name, gib in SIZES.items():
        old("volume", "create", name, "--size", f"{gib}GiB")
    write(old, 1)
    old("backup", old.path("saved"))
    old("down")

    new = StorageRack()
    new.up(storage=BLADES)
    tries = [new.attempt("restore", old.path("saved"))]
    if tries[0].returncode:
        tries.append(new.attempt("restore", old.path("saved")))
    names = [it["name"] for it in new.rows("volumes")]
    if tries[-1].returncode:
        return True, f"restore fails, also when repeated: {tries[-1].stderr.strip()}; the rack has {names}"
    return not reads(new, 1), f"the rack has {names}"


main_with_rack(test, 100)
