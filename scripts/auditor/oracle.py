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
FAILS_ON_ERROR = {"tainted"}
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


# Each link is a source and a region that is derived from it.
Links = set[tuple[str, str]]


def needs(task: Task) -> set[str]:
    """The regions that a task depends on."""
    choices = {"nothing": set(), "read": task.read, "touched": task.read | task.wrote, "mapped": task.mapped}
    return choices[TASK_CLASSES[task.fate][0]]


def is_failure(fate: str, status: int) -> bool:
    """Whether a task of this class fails by ending, unbidden, with this status."""
    return status != 0 and fate in FAILS_ON_ERROR


def downstream(start: set[str], links: Links) -> set[str]:
    """These regions, and all that are derived from them."""
    more = {derived for source, derived in links if source in start} - start
    return downstream(start | more, links) if more else start


def written(tasks: dict[str, Task]) -> set[str]:
    return {region for task in tasks.values() for region in task.wrote}


def still_open(tasks: dict[str, Task], links: Links) -> Links:
    """The links whose sources are open while these tasks run."""
    sources = downstream(written(tasks), links)
    return {link for link in links if link[0] in sources}


def after_clean_end(ended: Task, others: dict[str, Task], taintable: set[str], links: Links) -> Links:
    """The links that stand once a task has ended cleanly."""
    sources = needs(ended) & taintable & (written(others) | {derived for _, derived in links})
    made = {(source, derived) for source in sources for derived in ended.wrote & taintable if derived != source}
    return still_open(others, links | made)


def domain(
    tasks: dict[str, Task], regions: dict[str, Region], links: Links, dead: set[str]
) -> tuple[set[str], set[str]]:
    """The failed tasks and broken regions, given the names of dead parts and crashed tasks."""
    hurt = {name for name, region in regions.items() if any(copies & dead for copies in region.extents)}
    broken = {name for name, region in regions.items() if any(copies <= dead for copies in region.extents)}
    failed = {name for name, task in tasks.items() if name in dead or task.processor in dead}
    for _ in range(len(tasks) + len(regions)):
        for name, task in tasks.items():
            _, any_copy = TASK_CLASSES[task.fate]
            bereaved = task.group and any(tasks[other].group == task.group for other in failed)
            if bereaved or needs(task) & (broken | hurt if any_copy else broken):
                failed.add(name)
        tainted = {region for name in failed for region in tasks[name].wrote if regions[region].taintable}
        broken |= downstream(tainted, links)
    return failed, broken
