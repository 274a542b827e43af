"""Exports that hold unflushed writes through whatever comes. They must die if one is lost, and live if none is."""

import contextlib
import secrets
import threading
from collections import defaultdict
from dataclasses import dataclass, field

from driver import Json

from .history import stamp, value_of
from .nbd import Disk, Refused
from .rack import AuditRack
from .scorecard import Scorecard

PAGES = 16
PAUSES = {"busy": 0.01, "idle": 4.0, "flushing": 0.02, "clean": 0.5}  # Seconds between rounds, for each habit.


@dataclass
class Spell:
    """The tasks between two readings of the whole volume by new exports, and how many pages the later one missed."""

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
        """Whether the page is as it should be. Either way it is that from now on."""
        right = value == self.latest[page] or value in self.unanswered[page]
        self.unanswered[page].discard(value)
        self.latest[page] = value
        return right


class Witness:
    """One volume, with an export that writes and reads it, and another that only reads."""

    def __init__(self, rack: AuditRack, score: Scorecard, stop: threading.Event, habit: str) -> None:
        self.rack, self.score, self.stop, self.habit = rack, score, stop, habit
        self.name, self.model, self.spells = f"{habit}-{secrets.token_hex(4)}", Model(), [Spell()]
        self.rounds = 0
        rack.must("volume", "create", self.name, "--size", "1MiB")

    def write_round(self, disk: Disk) -> None:
        model = self.model
        value = model.written = model.written + 1
        for page in range(PAGES):
            model.unanswered[page].add(value)
            disk.write(page, stamp(self.name, page, value))
            model.sees(page, value)
            self.score.seen["witnesses' writes"] += 1
        if self.habit == "clean" or (self.habit == "flushing" and value % 8 == 0):
            disk.flush()
            model.flushed = model.latest.copy()

    def read_round(self, task: str, disk: Disk) -> None:
        for page in range(PAGES):
            due, value = self.model.latest[page], value_of(self.name, page, disk.read(page))
            self.score.check("3", self.model.sees(page, value), f"{task} lived on, and read {value} after {due}")

    def take_stock(self, tasks: list[str], disk: Disk) -> None:
        values = [value_of(self.name, page, disk.read(page)) for page in range(PAGES)]
        for page, value in enumerate(values):
            least = self.model.flushed[page]
            self.score.check("2", least <= value <= self.model.written, f"{self.name}: {value} after flush {least}")
            self.spells[-1].lost += not self.model.sees(page, value)
        self.spells[-1].latecomers = [task for task in self.spells[-1].latecomers if task not in tasks]
        self.spells.append(Spell(tasks))

    def turn(self) -> None:
        """One pair of exports, from their start until one of them ends or the audit does."""
        disks: dict[str, Disk] = {}
        try:
            for role in ("writer", "reader"):
                task = f"{self.name}-{role}-{secrets.token_hex(3)}"
                self.spells[-1].latecomers.append(task)
                disks[task] = Disk(self.rack.export(task, [self.name])[self.name])
            writer, reader = disks.values()
            self.take_stock(list(disks), reader)
            self.write_round(writer)
            while not self.stop.wait(PAUSES[self.habit]):
                with contextlib.suppress(Refused):
                    for task, disk in disks.items():
                        self.read_round(task, disk)
                    if self.habit != "clean":
                        self.write_round(writer)
                    self.rounds += 1
        finally:
            for task, disk in disks.items():
                with contextlib.suppress(Refused, OSError):
                    if task in self.spells[-1].users:
                        self.read_round(task, disk)
                self.rack.call("stop", task)


def judge(spells: list[Spell], events: list[Json], score: Scorecard) -> None:
    for spell in spells:
        ends = {task: event for event in events for task in event["tasks"] if task in spell.users + spell.latecomers}
        homeless = {task for event in events if "-proc" in (event["part"] or "") for task in event["tasks"]}
        blamed = {task: event for task, event in ends.items() if task not in homeless}
        if spell.lost:
            score.check("7", set(spell.users) <= set(ends), f"{spell} lost writes, and only {list(ends)} failed")
            score.seen["losses of unflushed writes"] += 1
        else:
            score.check("7", not blamed, f"no write was lost: {list(blamed.values())[:1]}")
