# id: backup-19 at 0ef09670
"""A service that cannot start does not keep `restore` from bringing back the volumes.

A cluster of two racks is saved, lost and restored. One tenant's service in rack 0 maps a region, and regions are not saved.
Another tenant has a volume in rack 1.
CONTROL=1: the service maps nothing.
"""

from harness import CONTROL
from regressions.storage.area import StorageRack, check, fill, main_with_rack


def test(old):
    ann = "--tenant", "ann", "--rack", 0
    old.up("--racks", 2)
    old("volume", "create", "v", "--size", "16MiB", "--rack", 1)
    handle = old.open("v", more=("--rack", 1))
    fill(handle, 0, 64)
    handle.flush()
    old("region", "create", "board", "--size", "1MiB", *ann)
    maps = () if CONTROL else ("--map", "board:board")
    old("run", *ann, "--local", "16MiB", "--detach", "--name", "web", *maps, "--", "sleep", "1000", cwd=old.root)
    old("backup", old.path("saved"))
    old("down")

    new = StorageRack()
    new.up("--racks", 2)
    last = [new.attempt("restore", old.path("saved")) for _ in range(2)][-1]
    is_back = bool(new.named("volumes", "v")) and check(new.open("v", more=("--rack", 1)), 0, 64) == ([], [])
    return not is_back, f"after two restores the volume of rack 1 is back: {is_back}; {(last.stderr or last.stdout).strip()!r}"


main_with_rack(test, 110)
