#!/usr/bin/python3
# id: storage-16
"""On a full disk, a returning blade dies of its catch-up, although that only overwrites pages that hold data.

Twelve pipelines each serve one volume. Other files fill r0-disk1's disk. Overwrites by clients work, as promised. The
blade is killed, the pages are overwritten again, and it is started. The operator gives up its stale copies when asked.
CONTROL=1 has the same volumes on one pipeline."""

import subprocess
import time

from harness import CONTROL
from harness.disks import connect
from regressions.storage.area import fill, main_with_rack


def test(rack):
    rack.up(storage=2, pipelines=1 if CONTROL else 12, disks=lambda part: rack.own_disk(part, 100))
    names = [f"v{n}" for n in range(12)]
    for name in names:
        rack.fw("volume", "create", name, "--size", "2MiB")
    disks = list(map(connect, rack.export(*names)))

    def write(version):
        for disk in disks:
            fill(disk, 0, 512, version)
            disk.flush()

    def is_healthy_or_makes_way(volume):
        if "delete-copy" in (volume["cause"] or ""):
            rack("volume", "delete-copy", volume["name"], "r0-disk1")
        return volume["state"] == "healthy"

    write(0)
    for name, size in (("other", "64k"), ("other2", "4k")):
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={rack.folder('r0-disk1')}/{name}", f"bs={size}", "conv=fsync"],
            capture_output=True,
            check=False,
        )
    write(1)
    if rack.part("r0-disk1")["state"] != "live":
        return True, "r0-disk1 died of clients' overwrites"
    for attempt in range(3):
        rack.kill("r0-disk1")
        write(2 + attempt)
        rack.start("r0-disk1", check=False)
        rack.wait(lambda: not rack.pid("r0-disk1") or all(list(map(is_healthy_or_makes_way, rack.status()["volumes"]))), 30)
        if not rack.pid("r0-disk1"):
            time.sleep(0.5)
            return True, f"at return {attempt + 1}: " + [
                line for line in rack.fw("events").stdout.splitlines() if "died" in line
            ][-1]
    return False, "r0-disk1 caught up three times on its full disk"


main_with_rack(test)
