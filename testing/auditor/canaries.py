"""Canaries: exports that keep unflushed writes on a volume. They must die if such a write is lost, and otherwise live.
"""

import contextlib
import secrets
import threading
from collections import defaultdict
from dataclasses import dataclass, field

from harness.driver import Json

from .history import stamp, value_of
from .nbd import Disk, Refused
from .rack import AuditRack
from .scorecard import Scorecard

PAGES = 16
PAUSES = {"busy": 0.01, "idle": 4.0, "flushing": 0.02, "clean": 0.5}  # Seconds between rounds, for each pattern.


@dataclass
class Interval:
    """The time between two full reads of the volume by new exports: its tasks, and how many pages lost a write in it.
    """

    users: list[str] = field(default_factory=list)
    latecomers: list[str] = field(default_factory=list)
    lost: int = 0


@dataclass
class Model:
    """What one client, which waits for each answer, knows of a volume. Later writes have greater values."""

    written: int = 0
    latest: list[int] = field(default_factory=lambda: [0] * PAGES)
    flushed: list[int] = field(default_factory=lambda: [0] * PAGES)
    unanswered: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))

    def sees(self, page: int, value: int) -> bool:
        """Returns whether the page may hold `value`. In either case the model expects that value from now on."""
        right = value == self.latest[page] or value in self.unanswered[page]
        self.unanswered[page].discard(value)
        self.latest[page] = value
        return right


class Canary:
    """One volume, with an export that writes and reads it, and another that only reads."""

    def __init__(self, rack: AuditRack, score: Scorecard, stop: threading.Event, pattern: str) -> None:
        self.rack, self.score, self.stop, self.pattern = rack, score, stop, pattern
        self.name, self.model, self.intervals = f"{pattern}-{secrets.token_hex(4)}", Model(), [Interval()]
        self.rounds = 0
        rack.must("volume", "create", self.name, "--size", "1MiB")

    def write_round(self, disk: Disk) -> None:
        model = self.model
        value = model.written = model.written + 1
        for page in range(PAGES):
            model.unanswered[page].add(value)
            disk.write(page, stamp(self.name, page, value))
            model.sees(page, value)
            self.score.seen["canaries' writes"] += 1
        if self.pattern == "clean" or (self.pattern == "flushing" and value % 8 == 0):
            disk.flush()
            model.flushed = model.latest.copy()

    def read_round(self, task: str, disk: Disk) -> None:
        for page in range(PAGES):
            due, value = self.model.latest[page], value_of(self.name, page, disk.read(page))
            self.score.check("3", self.model.sees(page, value), f"{task} lived on, and read {value} after {due}")

    def read_back(self, tasks: list[str], disk: Disk) -> None:
        values = [value_of(self.name, page, disk.read(page)) for page in range(PAGES)]
        for page, value in enumerate(values):
            least = self.model.flushed[page]
            self.score.check("2", least <= value <= self.model.written, f"{self.name}: {value} after flush {least}")
            self.intervals[-1].lost += not self.model.sees(page, value)
        self.intervals[-1].latecomers = [task for task in self.intervals[-1].latecomers if task not in tasks]
        self.intervals.append(Interval(tasks))

    def turn(self) -> None:
        """Runs one pair of exports, until one of them ends or the audit does."""
        disks: dict[str, Disk] = {}
        try:
            for role in ("writer", "reader"):
                task = f"{self.name}-{role}-{secrets.token_hex(3)}"
                self.intervals[-1].latecomers.append(task)
                disks[task] = Disk(self.rack.export(task, [self.name])[self.name])
            writer, reader = disks.values()
            self.read_back(list(disks), reader)
            self.write_round(writer)
            while not self.stop.wait(PAUSES[self.pattern]):
                with contextlib.suppress(Refused):
                    for task, disk in disks.items():
                        self.read_round(task, disk)
                    if self.pattern != "clean":
                        self.write_round(writer)
                    self.rounds += 1
        finally:
            for task, disk in disks.items():
                with contextlib.suppress(Refused, OSError):
                    if task in self.intervals[-1].users:
                        self.read_round(task, disk)
                self.rack.call("stop", task)


def judge(intervals: list[Interval], events: list[Json], score: Scorecard) -> None:
    for interval in intervals:
        ends = {task: event for event in events for task in event["tasks"] if task in interval.users + interval.latecomers}
        lost_processor = {task for event in events if "-proc" in (event["part"] or "") for task in event["tasks"]}
        blamed = {task: event for task, event in ends.items() if task not in lost_processor}
        if interval.lost:
            score.check("7", set(interval.users) <= set(ends), f"{interval} lost writes, and only {list(ends)} failed")
            score.seen["losses of unflushed writes"] += 1
        else:
            score.check("7", not blamed, f"no write was lost: {list(blamed.values())[:1]}")
