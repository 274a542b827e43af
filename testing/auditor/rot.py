"""Flips bits in one copy of a volume, and then drains either copy, perhaps after a scrub or a failover."""

import itertools
import mmap
import random
import time

from .history import stamp, value_of
from .rack import AuditRack
from .scorecard import Scorecard

PAGES, ROTTEN = 256, 8


def flip(rack: AuditRack, blade: str, images: list[bytes]) -> int:
    """Flips a bit in each of these page images, wherever the blade's file has it. Returns how many it found."""
    with (rack.folder / "rack/parts" / blade / "pages").open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        places = [at for image in images if (at := data.find(image)) >= 0]
        for at in places:
            data[at + 100] ^= 1
        data.flush()
    return len(places)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    cases = list(itertools.product(["drain the good copy", "drain the rotten copy", "scrub"], [False, True]))
    for number, (move, fails_over) in enumerate(itertools.cycle(cases)):
        if time.monotonic() > deadline:
            return
        rack.must("volume", "create", name := f"rot{number}", "--size", "1MiB")
        task, disk = rack.attach(name)
        disk.write(0, b"".join(stamp(name, page, 1) for page in range(PAGES)))
        disk.flush()
        rotten, good = draw.sample(rack.rows("volumes")[name]["extents"][0]["blades"], 2)
        flipped = flip(rack, rotten, [stamp(name, page, 1) for page in draw.sample(range(PAGES), ROTTEN)])
        score.check("2", flipped == ROTTEN, f"{rotten} has only {flipped} of {ROTTEN} flushed pages on its disk")
        if fails_over:
            rack.kill(rack.having("active"))
            rack.heal()
        if move == "scrub":
            rack.call("scrub")
        leaving = rotten if move == "drain the rotten copy" else good
        rack.must("drain", leaving)
        rack.must("undrain", leaving)
        rack.heal()
        for page in range(PAGES):
            seen = (data := disk.try_read(page)) and value_of(name, page, data)
            score.check("2", seen == 1, f"{move}: page {page} gave {seen}")
        score.seen["flipped bits"] += flipped
        rack.must("stop", task)
        rack.must("volume", "delete", name)
