#!/usr/bin/python3
# id: recover-1
# variants: WRITTEN=5
"""Both copies of an index leaf are damaged on one blade, while its mirror is away and misses a write to another page.

The mirror has the only good images of the leaf's 512 pages, and must keep them, but not that of a page which was written.
CONTROL=1 writes nothing while the mirror is away."""

import os

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack
from regressions.storage.leaves import lose_a_leaf

WRITTEN = int(os.environ.get("WRITTEN", "1000"))


def test(rack):
    rack.up(storage=3)
    lose_a_leaf(rack)
    rack.kill("r0-disk1")
    if not CONTROL:
        disk = rack.open("v")
        fill(disk, WRITTEN, 1, 1)
        disk.flush()
    rack.start("r0-disk1")
    rack.wait(lambda: "r0-disk1" in rack.volume("v")["blades"], 10)
    rack.healthy("v")
    disk = rack.open("v")
    failed, other = check(disk, 0, 1024)
    is_wrong = bool(other) if CONTROL else set(other) - {WRITTEN} or any(check(disk, WRITTEN, 1, 1))
    return bool(failed or is_wrong), f"{len(failed)} of 1024 flushed pages cannot be read; any wrong: {bool(is_wrong)}"


main_with_rack(test)
