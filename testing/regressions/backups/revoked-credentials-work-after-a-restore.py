# id: backup-8 at 0ef09670
"""Credentials that were revoked before a backup do not open the data that is restored from it.

A tenant's first and second files are revoked, and the cluster is saved. It loses its parts' folders, keeps its secret, and
is restored. Then the operator revokes the tenant's credentials once more.
CONTROL=1 keeps the parts' folders.
"""

import shutil

from harness import CONTROL, need
from regressions.storage.area import main_with_rack


def test(rack):
    def works(file):
        done = rack.attempt("volume", "list", env=dict(rack.env, FATEWIRE_CREDENTIALS=rack.path(file)))
        return done.returncode == 0 and "ledger" in done.stdout

    rack.up()
    rack("volume", "create", "ledger", "--size", "16MiB", "--tenant", "ann")
    files = ["first.key", "second.key"]
    for file in files:
        rack("credentials", "--tenant", "ann", "--out", rack.path(file))
        need(works(file), f"{file} does not work")
        rack("credentials", "--tenant", "ann", "--revoke")
        need(not works(file), f"{file} was not revoked")
    rack("backup", rack.path("saved"))
    rack("down")
    if not CONTROL:
        for part in (rack.dir / "parts").iterdir():
            shutil.rmtree(part)
    rack.up_again()
    said = rack("restore", rack.path("saved")).splitlines()[0]

    revived = list(filter(works, files))
    rack("credentials", "--tenant", "ann", "--revoke")
    left = list(filter(works, files))
    return revived or left, f"{said}; revoked files that work: {revived}; and after another --revoke: {left}"


main_with_rack(test, 100)
