"""`volume choose` goes on with a mirror that has its extents from two moments. It exits with 0, and never asks for `--mix`.

A volume has two extents on two blades. One blade is away during flushed writes to both. It returns, catches up with the first extent, and
dies again before the second is done. After one more write to each extent the other blade is lost, and the operator chooses the mirror. The
volume then has a write in its first extent, and lacks one in its second that was flushed before that.

Promises: docs/restoring.md ("If it had caught up with only some extents, choosing it needs `--mix`").

Cause (read): `choose` (control-state/src/forks.rs:114 to 118) sees an uneven catch-up only while the blade is still a member of some extent.
Once a write has dropped it from those too, all extents list it as `former`, with nothing to say that it left them at different times.
The rack could mark the blade as uneven for that volume until it has caught up with every extent.

CONTROL=1 leaves the last writes out, and the choice is refused.
"""
# id: recover-9 at 27a980e6
# expected to fail: `choose` exits with 0 on a mirror of two moments, without `--mix`.
# loss: wrong answer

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
