"""Who dies together, by the rules in docs/specification.md, from what the clients did."""

from dataclasses import dataclass, field

# Class: depends_on, and whether any copy's death is enough.
TASK_CLASSES = {
    "mirrored": ("touched", False),
    "process": ("touched", True),
    "tainted": ("touched", True),
    "complete": ("mapped", True),
    "independent": ("nothing", False),
    "reader": ("read", True),
}
SPECIFICATION = """
[class.reader]
depends_on = "read"
dies_on = "any_copy"

[class.triple]
replicas = 3

[class.slow]
rebuild_rate = "1MiB"
"""


@dataclass
class Task:
    fate: str
    processor: str
    group: str | None
    mapped: set[str]
    read: set[str] = field(default_factory=set)
    wrote: set[str] = field(default_factory=set)


@dataclass
class Region:
    taintable: bool
    extents: list[set[str]]


def domain(tasks: dict[str, Task], regions: dict[str, Region], dead: set[str]) -> tuple[set[str], set[str]]:
    """The failed tasks and broken regions, given the names of dead parts and crashed tasks."""
    hurt = {name for name, region in regions.items() if any(copies & dead for copies in region.extents)}
    broken = {name for name, region in regions.items() if any(copies <= dead for copies in region.extents)}
    failed = {name for name, task in tasks.items() if name in dead or task.processor in dead}
    for _ in range(len(tasks) + len(regions)):
        for name, task in tasks.items():
            depends_on, any_copy = TASK_CLASSES[task.fate]
            needs = {"nothing": set(), "read": task.read, "touched": task.read | task.wrote, "mapped": task.mapped}
            bereaved = task.group and any(tasks[other].group == task.group for other in failed)
            if bereaved or needs[depends_on] & (broken | hurt if any_copy else broken):
                failed.add(name)
        broken |= {region for name in failed for region in tasks[name].wrote if regions[region].taintable}
    return failed, broken
