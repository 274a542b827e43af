#!/usr/bin/python3
# id: ops-19
"""A rebuild does not fit on the only other blade, and is given up. The part that was copied keeps the disk full, so that
blade's other volume cannot grow. CONTROL=1 starts no rebuild."""

import shutil

import nbd
from harness import CONTROL, MIB, SetUpFailed
from harness.disks import connect
from regressions.storage.area import fill, main_with_rack, sh

SMALL = "r0-disk1"


def test(rack):
    rack.up(storage=3, disks=lambda part: part == SMALL and rack.own_disk(part, 400))
    free = shutil.disk_usage(rack.folder(SMALL)).free
    sh("fallocate", "--length", str(free - 80 * MIB), str(rack.folder(SMALL) / "ballast"))
    rack.fw("volume", "create", "small", "--size", "32MiB", "--on", f"r0-disk0,{SMALL}")
    rack.fw("volume", "create", "large", "--size", "128MiB", "--on", "r0-disk0,r0-disk2")
    small, large = map(connect, rack.export("small", "large"))
    fill(large, 0, 24_000), large.flush()
    if not CONTROL:
        rack.kill("r0-disk2")
        if not rack.wait(lambda: "did not fit" in (rack.part(SMALL)["cause"] or ""), 60):
            raise SetUpFailed(f"the rebuild did not meet a full disk: {rack.part(SMALL)}")

    def grows():
        try:
            small.pwrite(b"x" * 16 * MIB, 0)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return False
        return True

    has_grown = rack.wait(grows, 5)
    return not has_grown, f"the other volume {'grew' if has_grown else 'got ENOSPC'}"


main_with_rack(test)
