"""A log that has gone back must seal its rack, also if the storage blades' `seal` files cannot be read.

Promises: "A part that knows of a command which the log lacks seals its rack" (docs/restoring.md), a read is never stale
(docs/promises.md), and revoked credentials work nowhere (docs/cluster.md).

After the logs were copied, the operator revokes a tenant's credentials and restores a backup, and a client flushes a write to the
restored volume. The old logs are put back, and each storage blade's one-block `seal` file is overwritten (MODE=missing deletes
it). `up` succeeds and `status` says `healthy`. The volume reads as before the restore, and the revoked credentials work.

Cause (read): `Seal::open` takes a block that it cannot read or decode for "no stamp" (crates/host/disk/src/seal.rs:36-39), though
`pages` shows that the store has been in use. The roll call takes no stamp for agreement
(crates/core/control-state/src/roll_call.rs:94).

CONTROL=1 leaves the `seal` files alone."""
# id: ops-5 at 27a980e6
# expected to fail: An old log is not sealed: data is stale and a revoked key works (R10).
# loss: wrong answer
# variants: MODE=missing

import os
import shutil

from harness import CONTROL, MODE, PAGE, Rack, main, say, sh
from harness.disks import connect

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
REPLICAS, DISKS = ("ctl0", "ctl1", "ctl2"), ("r0-disk0", "r0-disk1")


def test():
    with Rack(*SHAPE) as rack:

        def swap(data=None):
            disk = connect(rack.export("v", "--name", "served")[0])
            found = bytes(disk.pread(1, 0))
            if data:
                disk.pwrite(data, 0)
                disk.flush()
            disk.shutdown()
            rack("stop", "served")
            return found

        key = rack.root / "ann.key"
        rack("credentials", "--tenant", "ann", "--out", key)
        rack("volume", "create", "v", "--size", "8MiB")
        swap(b"1")
        rack("backup", rack.root / "saved")
        swap(b"2")
        rack("down")
        for name in REPLICAS:
            sh("cp", "-a", rack.folder(name), rack.root / name)
        rack.up_again()
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("restore", rack.root / "saved")
        swap(b"3")
        rack("down")
        for name in REPLICAS:
            shutil.rmtree(rack.folder(name))
            sh("cp", "-a", rack.root / name, rack.folder(name))
        for name in () if CONTROL else DISKS:
            seal = rack.folder(name) / "seal"
            seal.unlink() if MODE == "missing" else seal.write_bytes(os.urandom(PAGE))

        up = rack.attempt("up", "--detach")
        say("up:", up.returncode, up.stderr)
        if up.returncode:
            return False, "the rack does not serve the old log"
        takes_key = rack.attempt("volume", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": str(key)}).returncode == 0
        line, found = rack("status").splitlines()[0], swap()
        return found != b"3" or takes_key, f"{line}; the volume reads {found}, not b'3'; the revoked key works: {takes_key}"


main(test)
