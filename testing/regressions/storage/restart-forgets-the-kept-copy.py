#!/usr/bin/python3
# id: copies-6
"""The copy that is kept for its good page is erased, if any member restarts before its blade returns.

r0-disk1 dies, and one page is corrupt on r0-disk0. The volume is rebuilt on r0-disk2, which is then restarted. Nothing
is written. When r0-disk1 returns, its copy is freed as a stray.

CONTROL=1 leaves out the restart, and the page is recovered."""

from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=3)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 256)
    disk.flush()
    rack.kill("r0-disk1")
    rack.flip_page("r0-disk0", 77)
    if not rack.wait(lambda: sorted(rack.volume("v")["blades"]) == ["r0-disk0", "r0-disk2"]):
        raise SetUpFailed("the copy was not rebuilt")
    rack.healthy("v")
    if not CONTROL:
        rack.fw("restart", "r0-disk2")
        rack.healthy("v")
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    failed, wrong = check(disk, 0, 256)
    return bool(failed or wrong), (
        f"flushed pages that cannot be read: {failed}; wrong: {wrong}; the volume is on {rack.volume('v')['blades']}"
    )


main_with_rack(test)
