#!/usr/bin/python3
# id: files-1
"""The file of a lone copy is replaced by a copy of itself while its blade runs. A later flush is acknowledged, and the
next start has never heard of it. CONTROL=1 leaves the file alone."""

import os
import shutil

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=1)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--fate", "unmirrored")
    disk = rack.open("v")
    fill(disk, 0, 16)
    disk.flush()
    path = rack.folder("r0-disk0") / "pages"
    if not CONTROL:
        shutil.copy(path, f"{path}-new")
        os.rename(f"{path}-new", path)
    fill(disk, 0, 16, 1)
    flush = disk.aio_flush()
    while rack.pid("r0-disk0") and disk.aio_in_flight():
        disk.poll(100)
    version = int(disk.aio_command_completed(flush))
    rack.kill(*rack.names())
    rack.up_again()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 10):
        return True, f"version {version} was flushed, and the volume is {rack.volume('v')['state']}"
    failed, wrong = check(rack.open("v"), 0, 16, version)
    return bool(failed or wrong), f"version {version} was flushed; unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
