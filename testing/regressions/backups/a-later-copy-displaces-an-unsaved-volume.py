"""An incomplete backup must keep the earlier copy of a volume that it cannot save, whatever that volume is called.

The tenant has `db` and `db@later`, as after the restore of an incomplete backup. A page of the latter rots on both disks.
CONTROL=1 calls that volume `db2`."""

from harness import CONTROL, need, say
from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write

LIVE = "db2" if CONTROL else "db@later"


def test(rack):
    saved = rack.root / "saved"
    rack.up()
    for name, version in ("db", 1), (LIVE, 2):
        rack("volume", "create", name, "--size", "16MiB")
        write(rack, version, name)
    rack("backup", saved)
    rack("down")
    for disk in "r0-disk0", "r0-disk1":
        rack.flip_page(disk, 0, 2)
    rack.up_again()
    done = rack.attempt("backup", saved)
    say(done.stderr)
    need(f"could not save volume {LIVE} " in done.stderr, "a backup that cannot save the volume")
    rack("restore", saved)
    if reads(rack, 2, LIVE):
        return False, f"{LIVE} is as the earlier backup had it"
    return True, f"the restored {LIVE} has {'the data of db' if reads(rack, 1, LIVE) else 'other data'}"


main_with_rack(test, 100)
