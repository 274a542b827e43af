"""`volume choose` needs `--mix` for a mirror that caught up with one of two extents, also once later writes have dropped it from both.

CONTROL=1 leaves those writes out.
"""
# id: recover-9 at 27a980e6

import os

from harness import CONTROL, MIB, PAGE, Rack, main, need, until
from harness.disks import connect, read, write

FIRST, SECOND = 0, 200 * MIB


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        has = lambda: ["r0-disk1" in it["blades"] for it in rack.volume("v")["extents"]]
        rack("volume", "create", "v", "--size", "256MiB", "--spread")
        disk = connect(rack.export("v", "--name", "writer")[0])
        store = lambda byte: need(all(write(disk, byte * PAGE, at, 20, flush=True) for at in (SECOND, FIRST)), "a write failed")
        store(b"1")
        rack.kill("r0-disk1")
        need(write(disk, os.urandom(24 * MIB), SECOND + MIB, 30), "the long write failed")
        store(b"2")
        rack("fabric", "--part", "r0-disk1", "--bandwidth", "2MB/s")
        rack.start("r0-disk1")
        until("the first extent to catch up", lambda: has() == [True, False])
        rack.kill("r0-disk1")
        if CONTROL:
            rack.kill("r0-disk0")
        else:
            store(b"3")
            rack.kill("r0-disk0")
        rack.attempt("stop", "writer", "--timeout", "1s")
        rack("fabric", "--clear")
        rack.start("r0-disk1", check=False)
        until("the advice", lambda: "volume choose" in (rack.volume("v")["cause"] or ""))
        choice = rack.attempt("volume", "choose", "v", "r0-disk1")
        if choice.returncode:
            need("--mix" in choice.stderr, choice.stderr)
            return False, choice.stderr.strip()
        disk = connect(rack.export("v")[0])
        first, second = ((read(disk, PAGE, at) or b"")[:1].decode() for at in (FIRST, SECOND))
        return first > second, f"`choose` said {choice.stdout.strip()!r}; the first extent has round {first}, and the second, which is written first, has {second}"


main(test)
