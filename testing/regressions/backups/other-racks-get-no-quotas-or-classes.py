# id: backup-21 at 0ef09670
"""After a restore into a cluster with more racks, the tenants' quotas and the classes hold in all of them.

`tenant set` and `fate apply` reach every rack, and a rack that is added copies them. A backup of one rack goes into a new cluster of two.
CONTROL=1: the old cluster had two racks too.
"""

from harness import CONTROL
from regressions.storage.area import StorageRack, main_with_rack


def test(old):
    old.up("--racks", 2 if CONTROL else 1)
    old.spec("[class.app]\nreplicas = 2\n")
    old("tenant", "set", "ann", "--storage", "1GiB")
    old("backup", old.path("saved"))
    old("down")

    new = StorageRack()
    new.up("--racks", 2)
    new("restore", old.path("saved"))
    large = new.attempt("volume", "create", "large", "--size", "10GiB", "--tenant", "ann", "--rack", 1)
    classed = new.attempt("volume", "create", "small", "--size", "1MiB", "--fate", "app", "--rack", 1)
    return large.returncode == 0 or classed.returncode, (
        f"in rack 1, a tenant with a quota of 1 GiB gets {(large.stderr or large.stdout).strip()!r}, "
        f"and the saved class gives {(classed.stderr or classed.stdout).strip()!r}"
    )


main_with_rack(test, 110)
