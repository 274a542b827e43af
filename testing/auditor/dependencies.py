"""Records which tasks use which regions, so that the checker can say who must die together.

The `domains` scenario takes one step at a time, so a counter serves as the record's clock.
"""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field

from . import checker

# The task classes, as the checker reads them. `reader` is defined by the specification that the audit applies.
TASK_CLASSES: dict[str, object] = {name: name for name in ("mirrored", "process", "tainted", "complete", "independent")}
TASK_CLASSES["reader"] = {"depends_on": "read", "any_copy": True}

Links = set[tuple[str, str]]  # Pairs of a source region and a region that is derived from it.
Copies = dict[str, list[set[str]]]  # For each region, the blades that hold each of its extents.


@dataclass
class Task:
    fate: str
    processor: str
    group: str | None
    mapped: set[str]
    read: set[str] = field(default_factory=set)
    wrote: set[str] = field(default_factory=set)


class Dependencies:
    def __init__(self, regions: Iterable[str], taintable: set[str]) -> None:
        self.running: dict[str, Task] = {}
        self.regions, self.tasks = list(regions), list[str]()  # The names, by their indexes in the record.
        self.record, self.clock = checker.record(), itertools.count(1)
        self.record["regions"] = [checker.region(name, name in taintable) for name in self.regions]

    def start(self, name: str, task: Task) -> None:
        """Records a new task, and the reads and writes that `task` already lists."""
        entry = checker.task(name, next(self.clock), map(self.regions.index, task.mapped))
        entry |= {"class": TASK_CLASSES[task.fate], "processor": task.processor, "group": task.group}
        self.record["tasks"].append(entry)
        self.tasks.append(name)
        self.running[name] = task
        for write, regions in [(False, task.read), (True, task.wrote)]:
            for region in sorted(regions):
                self.touch(name, region, write)

    def touch(self, name: str, region: str, write: bool) -> None:
        task, now = self.running[name], next(self.clock)
        (task.wrote if write else task.read).add(region)
        operation = checker.operation(self.tasks.index(name), self.regions.index(region), 0, write, now, now, now)
        self.record["ops"].append(operation)

    def close(self, name: str) -> Task:
        """Records a task's clean exit."""
        self.record["tasks"][self.tasks.index(name)]["closed"] = checker.at(next(self.clock))
        return self.running.pop(name)

    def declare(self, failed: Iterable[str], broken: Iterable[str]) -> None:
        """Records that the rack declared these tasks failed and these regions broken."""
        tasks = [self.tasks.index(name) for name in failed]
        self.record["deaths"].append(checker.death(next(self.clock), tasks, map(self.regions.index, broken)))
        for index in tasks:
            del self.running[self.tasks[index]]

    def heal(self, region: str) -> None:
        """Records an `untaint` or a `reset`, which drops every task's edges to the region."""
        self.record["regions"][self.regions.index(region)]["healed"].append(checker.at(next(self.clock)))
        for task in self.running.values():
            task.read.discard(region)
            task.wrote.discard(region)

    def links(self) -> Links:
        pairs = checker.ask("Links", {"record": self.record, "now": next(self.clock)})
        return {(self.regions[source], self.regions[derived]) for source, derived in pairs}

    def domain(
        self, copies: Copies, dead: set[str], exiting: tuple[str, int] | None = None
    ) -> tuple[set[str], set[str]]:
        """Returns the tasks that must fail and the regions that must break. It records nothing.

        `dead` names parts that die and tasks that crash. `exiting` is a task that exits, with its exit status.
        """
        death = checker.death(next(self.clock), map(self.tasks.index, dead & self.running.keys()))
        death["parts"] = sorted(dead - self.running.keys())
        for name, extents in copies.items():
            whole = [sorted(blades) for blades in extents]
            death["copies"][self.regions.index(name)] = {"whole": whole, "building": [], "outdated": False}
        ending = (self.tasks.index(exiting[0]), exiting[1]) if exiting else None
        tasks, regions = checker.ask("Domain", {"record": self.record, "death": death, "exit": ending})
        return {self.tasks[index] for index in tasks}, {self.regions[index] for index in regions}
