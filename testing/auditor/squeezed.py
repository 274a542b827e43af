"""The rack's host has room for a region only while its pages compress. They stop doing so, and a blade or the switch dies."""

import contextlib
import os
import random
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from harness.driver import wait_for

from .nbd import PAGE, Disk, Refused
from .packed import NOISE
from .rack import EXTENT, MEMORY, AuditRack
from .scorecard import Scorecard

PAGES = 4 * EXTENT
LIMIT = 480 << 20  # Less than two copies that do not compress.
RUN = 64


@contextlib.contextmanager
def small_host(rack: AuditRack) -> Iterator[None]:
    """Starts the memory blades anew in a memory cgroup, which later commands enter too."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    top, limit = (f"memory{own['memory']}", "limit_in_bytes") if "memory" in own else (own[""], "max")
    (group := Path(f"/sys/fs/cgroup/{top}/fatewire-audit-{os.getpid()}")).mkdir()
    try:
        (group / f"memory.{limit}").write_text(str(LIMIT))
        rack.command[:0] = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
        rack.kill(*MEMORY)
        rack.heal()
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()


def image(page: int, version: int) -> bytes:
    """Odd versions do not compress."""
    return (struct.pack("QQ", page, version) + NOISE[page % PAGE :][: PAGE if version % 2 else 400]).ljust(PAGE)[:PAGE]


class Region:
    def __init__(self, disk: Disk, score: Scorecard) -> None:
        self.disk, self.score, self.versions = disk, score, [0] * PAGES

    def write(self, page: int, version: int) -> bool:
        try:
            self.disk.write(page, image(page, version))
        except Refused:
            return False
        self.versions[page] = version
        return True

    def swell(self, pages: list[int]) -> None:
        """Takes pages from the list and makes them incompressible, until 200 have been refused."""
        refusals = 0
        while pages and refusals < 200:
            refusals += not self.write(page := pages.pop(), self.versions[page] + 1)
        self.score.seen["writes refused for lack of memory"] += refusals

    def shrink(self) -> None:
        swollen = [page for page, version in enumerate(self.versions) if version % 2]
        refused = [page for page in swollen if not self.write(page, self.versions[page] + 1)]
        self.score.tally("10", len(swollen), [f"page {it} was refused, though it shrank" for it in refused])

    def check(self, when: str) -> None:
        for first in range(0, PAGES, RUN):
            wanted = b"".join(image(page, self.versions[page]) for page in range(first, first + RUN))
            self.score.tally("3", RUN, [f"{when}, pages from {first} on are wrong"] * (self.disk.read(first, RUN) != wanted))


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    with small_host(rack):
        rack.must("region", "create", "tight", "--size", str(PAGES * PAGE))
        region = Region(Disk(rack.export("user", ["tight"])["tight"]), score)
        is_filled = all(wait_for(lambda page=page: region.write(page, 2), 10) for page in range(PAGES))  # type: ignore[misc]
        score.check("10", is_filled, "pages that compress found no room")
        while time.monotonic() < deadline and not score.failures:
            began, order = time.time_ns(), draw.sample(range(PAGES), PAGES)
            region.swell(order)
            rack.kill(victim := draw.choice([draw.choice(MEMORY), rack.having("active")]))
            rack.start(victim)
            region.swell(order)
            region.check(f"after the death of {victim}")
            region.shrink()
            rack.heal()
            score.check("1", rack.call("scrub").returncode == 0, f"the copies differ after the death of {victim}")
            causes = [it["cause"] for it in rack.events("declared", began) if it["tasks"] or it["part"] != victim]
            score.check("7", not causes, f"beside the death of {victim}: {causes}")
            score.seen["deaths on a host without memory"] += 1
        region.check("at the end")
