"""A rack must not serve a log that has gone back, also if the storage blades' `seal` files cannot be read.

The logs forget a revocation and a restore, and each `seal` file is overwritten. MODE=missing deletes them, and CONTROL=1 leaves
them alone."""
# id: ops-5 at 27a980e6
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
