"""A backup saves what it can, names the volume that it cannot save, and fails. It gives up nothing that the earlier backup had.

Both copies of a page of `log` are corrupt. The restored `log` and `tables` must still be of one moment, and the later `tables` must
be there too. Once `log` is mended, the next backup is complete. CONTROL=1 damages nothing."""

import json

from harness import CONTROL, expect
from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write


def test(rack):
    def restored(folder):
        for volume in rack.rows("volumes"):
            rack("volume", "delete", volume["name"], "--tenant", volume["tenant"])
        said = rack.fw("restore", folder).stderr
        return sorted(it["name"] for it in rack.rows("volumes")), said

    saved = rack.root / "saved"
    rack.up()
    for name, version in ("log", 1), ("tables", 2):
        rack("volume", "create", name, "--size", "16MiB")
        write(rack, version, name)
    rack("backup", saved)
    rack("volume", "create", "ledger", "--size", "16MiB", "--tenant", "ann")
    write(rack, 3, "log")
    write(rack, 4, "tables")
    if CONTROL:
        return rack.attempt("backup", saved).returncode, "the backup of sound volumes"
    rack("down")
    for disk in "r0-disk0", "r0-disk1":
        rack.flip_page(disk, 0, 3)
    rack.up_again()
    for _ in range(2):
        done = rack.attempt("backup", saved, "--json")
        expect(done.stderr, (done.returncode, "could not save volume log of tenant default" in done.stderr), (1, True))
        expect("the unsaved volumes", json.loads(done.stdout)["unsaved"], [{"tenant": "default", "name": "log"}])
    names, said = restored(saved)
    expect(said, (names, "volume log" in said), (["ledger", "log", "tables", "tables@later"], True))
    expect("the restored data", [reads(rack, 1, "log"), reads(rack, 2, "tables"), reads(rack, 4, "tables@later")], [True] * 3)
    rack("volume", "delete", "tables@later")
    rack("backup", saved)
    names, said = restored(saved)
    return names != ["ledger", "log", "tables"] or said, f"the next backup has {names}: {said}"


main_with_rack(test, 100)
