"""A `volume choose` that exits with 1 takes effect for some extents. The volume then serves two moments at once, though `--mix` was never given.

A volume has two extents, each on its own pair of storage blades. One blade misses a flushed write. Then all four are down, and that blade
returns first. `status` advises `volume choose`, which fails: the blade "has no whole copy of 1 of the 2 extents ..., so choose another
blade". The operator starts a blade of the other pair instead. The volume now serves the first extent without its flushed write, beside
the second with a later one. In the other order of those two steps, `choose` is refused until it has `--mix`.

Promises: docs/restoring.md (a mixture "can corrupt a file system", and needs `--mix`), and promises 2 and 3, since the only command that
accepted a loss has failed.

Cause (read): `choose` (control-state/src/forks.rs:110 and 127) asks for `--mix` only if some extent needs no choice. Here both need one, so
each is given the blade. One follows it, and the other rejects it (copies.rs:30) and later goes on by itself. The log knows that the blade
never held that extent, so it could refuse at once. Or a rejection could stop the extents that have followed.

CONTROL=1 starts the other pair's blade before the choice.
"""
# id: recover-8 at 27a980e6
# expected to fail: A `choose` that exits with 1 takes effect for one extent. The volume later serves a mixture that lacks a flushed write.
# loss: lost data

import time

from harness import CONTROL, MIB, PAGE, Rack, main, need, until, wait
from harness.disks import connect, read, write

PLACES = 0, 255 * MIB


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 4, "--pipelines", 2) as rack:
        state = lambda: rack.volume("v")["state"]
        rack("volume", "create", "v", "--size", "256MiB", "--spread")
        (stale, current), others = (it["blades"] for it in rack.volume("v")["extents"])
        need(not {stale, current} & set(others), "the extents share a blade")
        disk = connect(rack.export("v", "--name", "writer")[0])
        store = lambda byte: need(all(write(disk, byte * PAGE, at, flush=True) for at in PLACES), "a write failed")
        store(b"1")
        rack.kill(stale)
        store(b"2")
        rack("stop", "writer")
        rack.kill(current, *others)
        rack.start(stale, check=False)
        until("the advice", lambda: "volume choose" in (rack.volume("v")["cause"] or ""))
        if CONTROL:
            rack.start(*others, check=False)
            time.sleep(2)
        choice = rack.attempt("volume", "choose", "v", stale)
        rack.start(*others, check=False)
        if not wait(lambda: state() != "unavailable", 5):
            return False, f"`choose` gave {choice.returncode}, and the volume waits: {choice.stderr.strip()[:120]}"
        disk = connect(rack.export("v")[0])
        found = [(read(disk, PAGE, at) or b"")[:1].decode() for at in PLACES]
        return "1" in found, f"`choose` gave {choice.returncode}; the volume is {state()} and reads {found}, where both had a flushed 2: {choice.stderr.strip()[:130]}"


main(test)
