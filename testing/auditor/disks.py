"""Checks that volumes survive wiped and rolled-back folders, the death of the whole rack, and `down` and `up`."""

import contextlib
import itertools
import random
import time

from .history import stamp, value_of
from .nbd import Refused
from .rack import EDGES, SIZE, AuditRack
from .scorecard import Scorecard


class Volume:
    """A volume whose pages all hold the value last written."""

    def __init__(self, rack: AuditRack, score: Scorecard) -> None:
        self.rack, self.score, self.value = rack, score, 0
        rack.must("volume", "create", "disk", "--size", SIZE)

    def advance(self, flush: bool = True) -> None:
        task, disk = self.rack.attach("disk")
        self.value += 1
        for page in EDGES:
            disk.write(page, stamp("disk", page, self.value))
        if flush:
            disk.flush()
            self.rack.must("stop", task)

    def verify(self, topic: str, context: str) -> None:
        self.rack.heal()
        task, disk = self.rack.attach("disk")
        for page in EDGES:
            data = disk.try_read(page)
            seen = data and value_of("disk", page, data)
            self.score.check(topic, seen == self.value, f"{context}: page {page} gave {seen}, not {self.value}")
        self.rack.must("stop", task)
        scrub = self.rack.call("scrub")
        self.score.check(topic, scrub.returncode == 0, f"{context}: {scrub.stdout} {scrub.stderr}")
        self.score.seen[context] += 1

    def copies(self, draw: random.Random) -> list[str]:
        return draw.sample(self.rack.rows("volumes")["disk"]["extents"][0]["blades"], 2)


def only_the_old_disk(rack: AuditRack, volume: Volume, draw: random.Random, how: str) -> None:
    """Kills both copies, perhaps with the switch, and restarts the wiped or rolled-back copy first."""
    old, current = volume.copies(draw)
    rack.save(old)
    volume.advance()
    task, disk = rack.attach("disk")
    rack.kill(old, current, *([rack.having("active")] if draw.random() < 0.5 else []))
    rack.forget(old, how)
    rack.start(old)
    disk.socket.settimeout(3)
    seen = None
    with contextlib.suppress(TimeoutError, Refused, ConnectionError):
        seen = value_of("disk", 0, disk.read(0))
    volume.score.check("9", seen in (None, volume.value), f"a folder that was {how} answered with {seen}")
    state = rack.rows("volumes")["disk"]["state"]
    volume.score.check("10", state == "unavailable", f"with only a {how} copy the volume is {state}")
    volume.verify("9", f"only a copy that is {how}")
    rack.call("stop", task)


def everything_dies(rack: AuditRack, volume: Volume, draw: random.Random, how: str) -> None:
    """Kills every part, and wipes or rolls back one copy and one controller replica before the restart."""
    forgetful = [volume.copies(draw)[0], rack.having(draw.choice(["leader", "follower"]))]
    for part in forgetful:
        rack.save(part)
    volume.advance()
    rack.must("region", "create", newer := f"newer{volume.value}", "--size", "1MiB")
    rack.kill(*rack.pids, settle=1)
    for part in forgetful:
        rack.forget(part, how)
    rack.must("up", "--detach")
    rack.killed.clear()
    volume.verify("2", f"whole rack killed, folders {how}")
    volume.score.check("9", newer in rack.rows("regions"), f"a {how} replica made the rack forget {newer}")
    rack.call("region", "delete", newer)


def down_and_up(rack: AuditRack, volume: Volume, draw: random.Random, how: str) -> None:
    """Checks that `down` and `up` keep even a volume's unflushed writes, and that regions are then reported as lost."""
    score, old = volume.score, volume.copies(draw)[0]
    rack.must("region", "create", "memory", "--size", SIZE, "--fate", draw.choice(["mirrored", "tainted", "triple"]))
    rack.attach("memory")[1].write(0, stamp("memory", 0, 1))
    rack.save(old)
    volume.advance(flush=False)
    rack.must("down")
    rack.forget(old, how)
    rack.must("up", "--detach")
    volume.verify("2", f"down and up, a folder {how}")
    state = rack.rows("regions")["memory"]["state"]
    score.check("regions", state == "lost", f"after down and up a region is {state}")
    task, disk = rack.attach("memory")
    score.check("regions", not any(disk.try_read(page) for page in EDGES), "a lost region answered")
    rack.must("region", "reset", "memory")
    score.check(
        "regions", all(disk.try_read(page) == stamp("", 0, 0) for page in EDGES), "a reset region is not zeros"
    )
    rack.must("stop", task)
    rack.must("region", "delete", "memory")


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    volume = Volume(rack, score)
    volume.advance()
    cases = list(itertools.product([only_the_old_disk, everything_dies, down_and_up], ["wiped", "earlier"]))
    for case, how in itertools.cycle(draw.sample(cases, len(cases))):
        if time.monotonic() > deadline:
            return
        rack.heal()
        case(rack, volume, draw, how)
