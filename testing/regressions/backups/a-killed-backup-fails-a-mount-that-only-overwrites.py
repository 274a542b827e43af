"""A backup, even an interrupted one, does not fail a tenant's mount that only overwrites its own file.

A database's file takes a little over half of the blades' disks. A backup is killed, and the database rewrites its
file in place. The tenant has no snapshot of its own, and cannot see or delete the backup's.
CONTROL=1 lets the backup finish.
"""

import signal

from harness import CONTROL
from regressions.storage.area import main_with_rack


def test(rack):
    def rewrite():
        dd = "dd", "if=/dev/urandom", "of=db/file", "bs=1M", "count=120", "conv=notrunc,fsync", "status=none"
        return rack.attempt("run", "--tenant", "ann", "--local", "16MiB", "--volume", "db:db", "--", *dd, cwd=rack.root)

    def is_reading():
        return any(it["tenant"] == "fatewire.backup" and it["tasks"] for it in rack.rows("volumes"))

    rack.up(disks=lambda part: rack.own_disk(part, 256))
    rack("volume", "create", "db", "--size", "160MiB", "--tenant", "ann")
    rewrite().check_returncode()
    backup = rack.launch(*rack.argv("backup", rack.path("saved")))
    if not CONTROL:
        rack.wait(lambda: backup.poll() is not None or is_reading(), 20, 0.002)
        backup.send_signal(signal.SIGKILL)
    backup.wait(30)
    done = rewrite()
    own = [it.split()[0] for it in rack("volume", "list", "--tenant", "ann").splitlines()[1:]]
    return done.returncode, f"the rewrite exits with {done.returncode}: {done.stderr.strip()!r}; the tenant's volumes: {own}"


main_with_rack(test, 110)
