#!/usr/bin/python3
# id: copies-2
"""`remove` of a dead blade waits in vain, although the volume is healthy on two others and has no corrupt page left.

r0-disk1 dies, and one page is corrupt on r0-disk0. The copy is rebuilt on r0-disk2, and the page is then written whole.
The dead blade stays a former member, which `remove` counts as data that has yet to move.

CONTROL=1 leaves out the flipped bit."""

import subprocess

from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import fill, main_with_rack


def test(rack):
    rack.up(storage=3)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 256)
    disk.flush()
    rack.kill("r0-disk1")
    if not CONTROL:
        rack.flip_page("r0-disk0", 77)
    if not rack.wait(lambda: sorted(rack.volume("v")["blades"]) == ["r0-disk0", "r0-disk2"]):
        raise SetUpFailed("the copy was not rebuilt")
    rack.healthy("v")
    fill(disk, 0, 256, 1)
    disk.flush()
    say("scrub:", rack.scrub())
    try:
        done = rack.fw("remove", "r0-disk1", check=False, timeout=20)
    except subprocess.TimeoutExpired as late:
        return True, f"`remove` still waits, and says {(late.stderr or b'').decode().splitlines()[-1:]}"
    return bool(done.returncode), f"`remove` exits {done.returncode}: {(done.stdout + done.stderr).strip()[-250:]}"


main_with_rack(test)
