#!/usr/bin/python3
# id: recover-1b
"""As recover-1, but the rack restarts before the mirror returns.

The mirror has the only good images of the leaf's 512 pages, and must keep them. CONTROL=1 does not restart the rack."""


from harness import CONTROL, SetUpFailed
from regressions.storage.area import check, fill, main_with_rack
from regressions.storage.leaves import lose_a_leaf


def test(rack):
    rack.up(storage=3)
    lose_a_leaf(rack)
    rack.kill("r0-disk1")
    disk = rack.open("v")
    fill(disk, 1000, 1)
    disk.flush()
    if not CONTROL:
        rack.fw("down")
        rack.start(*(name for name in rack.names() if name != "r0-disk1"))
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, 1024)
    if wrong:
        raise SetUpFailed(f"{len(wrong)} pages are wrong, which is another bug")
    return bool(failed), f"{len(failed)} of 1024 flushed pages cannot be read"


main_with_rack(test)
