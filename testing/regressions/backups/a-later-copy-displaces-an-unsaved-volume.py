"""An incomplete backup must keep the earlier copy of a volume that it cannot save, whatever that volume is called.

Promise: if the earlier backup has that volume, the new one has "the tenant's earlier volumes" (docs/backups.md).

The tenant works on `db@later`, as after the restore of an incomplete backup, and still has `db`. Both are backed up. A page of
`db@later` then rots on both disks. The next backup says that it has kept the earlier volumes, but has erased `db@later` and put
`db` under that name. `restore` then gives `db@later` the other volume's data, and exits with 0.

Cause (read): `Share::keep_earlier` (crates/fatewire/src/backup/volumes.rs) drops every earlier volume that has the name of a new
copy, and `later` (gap.rs) does not look for a free name.

CONTROL=1 calls the volume `db2`."""
# expected to fail: An incomplete backup erases its earlier copy of a volume named `NAME@later`, and `restore` gives that the data of `NAME`.
# loss: lost data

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
