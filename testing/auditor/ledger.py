"""A volume or region in which every write takes a page of its own, so that any copy shows exactly which writes it has."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

from harness.driver import Json

from .history import stamp
from .nbd import PAGE, Disk, Refused
from .rack import EXTENT, AuditRack

Writes = frozenset[int]  # Each write is known by its page.
NONE: Writes = frozenset()
CHUNK = 256  # The pages in one read.
PATIENCE = 5  # Seconds, after which the writer leaves a silent export for a new one.


class Reading(NamedTuple):
    """What one read of the whole ledger found, and the flushed writes that it lacks although it must have them."""

    writes: Writes
    garbage: Writes
    lacking: Writes | None  # None if an old answer is allowed.


def span(writes: Writes) -> str:
    return f"{len(writes)} writes ({min(writes)} to {max(writes)})" if writes else "no writes"


class Ledger:
    """Writes to one volume or region, and knows where the flushed writes must be."""

    def __init__(self, rack: AuditRack, kind: str, name: str, fate: str, extents: int = 1) -> None:
        self.rack, self.name = rack, name
        rack.must(kind, "create", name, "--size", str(extents * EXTENT * PAGE), "--fate", fate)
        self.pages: dict[int, bytes] = {}  # All that was ever sent.
        self.ends = [extent * EXTENT for extent in range(extents)]  # The next page of each extent.
        self.extent = 0  # The one that is being written. It changes seldom, so that a fork leaves some extents equal.
        self.owed = NONE  # The flushed writes that only the rack can have erased.
        self.owed_unmixed = NONE  # Those of them that some blade has, beside a copy of every other extent.
        self.given_up = NONE  # The writes that the operator has deleted with a copy.
        self.current = NONE  # The flushed writes of the copy that the volume last went on with.
        self.is_exact = True  # Whether every answer must have `current`. Some restores cannot be detected at once.
        self.doubted_backups = 0  # The logs of this many backups are from before a choice, or a disk that went back.
        self.observed = NONE  # What `current` was when the members were last seen.
        self.holds: dict[str, Writes] = {}  # The flushed writes that each blade is known to have.
        self.readings: list[Reading] = []
        self.flushed = 0
        self._lock = threading.Lock()
        self._going = threading.Event()
        self._writer: threading.Thread | None = None

    @contextlib.contextmanager
    def _attached(self) -> Iterator[Disk]:
        task = f"{self.name}-{time.time_ns()}"
        try:
            done = self.rack.attempt("export", self.name, "--name", task, "--fate", "independent", seconds=PATIENCE)
            if done.returncode:
                raise ConnectionError(done.stderr)
            disk = Disk(done.stdout.strip())
            disk.socket.settimeout(PATIENCE)
            yield disk
        finally:
            self.rack.attempt("stop", task, seconds=1)

    def _read(self, disk: Disk) -> Writes:
        due, found = self.current, dict[int, bytes]()
        for extent, end in enumerate(self.ends):
            for first in range(extent * EXTENT, end, CHUNK):
                data = disk.read(first, min(CHUNK, end - first))
                found |= {first + at // PAGE: data[at : at + PAGE] for at in range(0, len(data), PAGE)}
        writes = frozenset(page for page in found if found[page] == self.pages[page])
        garbage = frozenset(page for page in found if page not in writes and found[page] != bytes(PAGE))
        self.readings.append(Reading(writes, garbage, due - writes if self.is_exact else None))
        self.rack.log(f"{self.name} serves {span(writes)}, and lacks {span(due - writes)}, {self.is_exact=}")
        return writes

    def read(self) -> Writes | None:
        """Returns the writes that the volume serves, or None if it does not answer."""
        with contextlib.suppress(Refused, OSError), self._attached() as disk:
            return self._read(disk)
        return None

    def _flush(self, disk: Disk, extent: int, batch: int) -> Writes:
        pages = range(self.ends[extent], self.ends[extent] + batch)
        self.pages |= {page: stamp(self.name, page, 1) for page in pages}
        self.ends[extent] = pages.stop
        disk.write(pages.start, b"".join(self.pages[page] for page in pages))
        disk.flush()
        with self._lock:
            self.current |= frozenset(pages)
            self.owed |= frozenset(pages)
        self.flushed += batch
        return frozenset(pages)

    def mark(self) -> Writes | None:
        """Writes to every extent. Returns all that the volume then has, or None if it does not answer."""
        with contextlib.suppress(Refused, OSError), self._attached() as disk:
            return self._read(disk).union(*(self._flush(disk, extent, 1) for extent in range(len(self.ends))))
        return None

    def _write(self) -> None:
        while self._going.is_set():
            with contextlib.suppress(Refused, OSError), self._attached() as disk:
                for turn, batch in enumerate(itertools.cycle([1, 3, 2])):
                    if turn % 40 == 0:
                        self._read(disk)
                    extent = self.extent
                    if not self._going.is_set() or self.ends[extent] + CHUNK > (extent + 1) * EXTENT:
                        break
                    self._flush(disk, extent, batch)
                    time.sleep(0.05)
            time.sleep(0.1)

    def load(self) -> None:
        if not self._going.is_set():
            self._going.set()
            self._writer = threading.Thread(target=self._write, daemon=True)
            self._writer.start()

    def rest(self) -> None:
        self._going.clear()

    def await_rest(self) -> None:
        self.rest()
        if self._writer:
            self._writer.join()

    def observe(self, row: Json, writes: Writes, away: set[str]) -> None:
        """Notes who has `writes`, which were flushed before `row` was asked for.

        A blade that is away keeps what it had, and so does a copy that is set aside. Any other may have been freed.
        """
        self.observed = writes
        kept = away | set(row.get("set_aside", []))
        self.holds = {blade: held for blade, held in self.holds.items() if blade in kept}
        for blade in set(row["blades"]) - away:
            serves = [blade in extent["blades"] for extent in row["extents"]]
            elsewhere = {page for page in self.holds.get(blade, NONE) if not serves[page // EXTENT]}
            self.holds[blade] = frozenset(page for page in writes if serves[page // EXTENT]) | elsewhere

    def is_in_every_extent(self, writes: Writes) -> bool:
        return len({page // EXTENT for page in writes}) == len(self.ends)

    def give_up(self, blade: str) -> None:
        """Forgives the writes that only a deleted copy is known to have."""
        self.holds.pop(blade, None)
        with self._lock:
            gone = self.owed.difference(self.current, *self.holds.values())
            self.owed -= gone
        self.given_up |= gone
