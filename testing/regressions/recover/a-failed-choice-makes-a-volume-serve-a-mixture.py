"""A `volume choose` that is refused takes effect for no extent, so the volume never serves two moments without `--mix`.

Each of two extents has its own pair of blades. One blade misses a flushed write, all four go down, and that blade is chosen when it returns
first. CONTROL=1 starts the other pair before the choice.
"""
# id: recover-8 at 27a980e6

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
