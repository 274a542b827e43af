"""A mirror whose disk has no room for its stale copy beside the new one keeps the stale one, until the operator gives it up.

The mirror misses an overwrite of every page, and returns with a full disk. The other blade is lost in the middle of the catch-up.
Choosing the mirror must give its flushed pages. MODE=delete loses nothing, and follows the advice of `status`.
CONTROL=1 leaves the disk its room.
"""
# variants: MODE=delete

import shutil

from harness import CONTROL, MODE, need
from regressions.storage.area import check, fill, main_with_rack, sh

FIRST, MIRROR, PAGES = "r0-disk0", "r0-disk1", 6144


def test(rack):
    rack.up(disks=lambda part: part == MIRROR and rack.own_disk(part, 128))
    rack.spec('[class.slow]\nrebuild_rate = "8MiB"\n')
    rack("volume", "create", "v", "--size", "24MiB", "--fate", "slow")
    disk, volume = rack.open("v"), lambda: rack.volume("v")
    fill(disk, 0, PAGES, 1)
    disk.flush()
    rack.kill(MIRROR)
    fill(disk, 0, PAGES, 2)
    disk.flush()
    if not CONTROL:
        sh("fallocate", "-l", str(shutil.disk_usage(rack.folder(MIRROR)).free - (1 << 20)), rack.folder(MIRROR) / "other")
    rack.start(MIRROR)
    is_stuck = lambda: f"fatewire volume delete-copy v {MIRROR}" in (volume()["cause"] or "")
    is_far = lambda: volume()["extents"][0]["rebuilt_pages"] > PAGES * 3 // 4
    need(rack.wait(lambda: is_stuck() or is_far() or volume()["state"] == "healthy"), "the catch-up did not begin")
    if MODE == "delete" and not CONTROL:
        if not is_stuck():
            return True, f"the mirror has made room unasked: {volume()['cause']}"
        rack("volume", "delete-copy", "v", MIRROR)
    is_whole = MODE == "delete" or CONTROL
    if is_whole:
        rack.healthy("v")
    rack.kill(FIRST)
    if not is_whole:
        need(rack.wait(lambda: rack.part(FIRST)["state"] == "dead"), "the first blade was not declared dead")
        if (choice := rack.attempt("volume", "choose", "v", MIRROR)).returncode:
            return True, choice.stderr
    failed, wrong = check(rack.open("v"), 0, PAGES, 2 if is_whole else 1)
    return bool(failed or wrong), f"of the mirror's {PAGES} pages, {len(failed)} failed and {len(wrong)} are wrong"


main_with_rack(test)
