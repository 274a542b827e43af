"""Decides which test runs next, and on which cores.

The cores are split into lanes of four. A test sees all the cores of its lane, so that its threads really run at once.
A test of real processes has a lane to itself, unless it only waits or a denser packing is asked for.
"""

from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

from cases import Case

DURATIONS = Path(__file__).with_name("durations.tsv")
LANE_CORES = 4

# A test reserves this many times the cores that it keeps busy on average, since its load comes in bursts.
HEADROOM = 2
# The fewest cores that a test reserves.
LEAST = 1
# A test that keeps no more cores than this busy only waits, and two such share a lane.
WAITING = 0.3


@dataclass(frozen=True)
class Cost:
    """How long a test takes, and how many cores it keeps busy on average."""

    seconds: float
    cores: float


# A test with no record starts early, and has a lane to itself.
UNKNOWN = Cost(30, LANE_CORES)


def read_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in DURATIONS.read_text().splitlines()[1:])
    return {name: Cost(float(seconds), float(cores)) for seconds, cores, name in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    rows = (f"{cost.seconds:.1f}\t{cost.cores:.1f}\t{name}\n" for name, cost in sorted(costs.items()))
    DURATIONS.write_text("seconds\tcores\ttest\n" + "".join(rows))


@dataclass
class Lane:
    cores: list[int]
    reserved: dict[Case, float] = field(default_factory=dict)

    def room(self) -> float:
        return len(self.cores) - sum(self.reserved.values())


class Packing(Enum):
    """Which tests of real processes share a lane. Those marked `timing` never do."""

    APART = auto()  # Only those that wait do, and one lane's cores stay free for the kernel and the runner.
    DENSE = auto()  # Any do whose load fits.
    CROWDED = auto()  # All do, so that each is the others' load.


class Queue:
    """Hands out the longest test for which some lane has room. Tests marked `first` or `alone` have every core."""

    def __init__(self, cases: list[Case], costs: dict[str, Cost], cores: list[int], packing: Packing) -> None:
        self.costs, self.cores, self.packing = costs, cores, packing
        self.waiting = sorted(
            cases, key=lambda case: ("first" not in case.marks, "alone" in case.marks, -self.cost(case).seconds)
        )
        count = max(1, len(cores) // LANE_CORES)
        self.lanes = [Lane(cores[n * len(cores) // count : (n + 1) * len(cores) // count]) for n in range(count)]
        if packing is Packing.APART and count > 2:
            del self.lanes[0]

    def cost(self, case: Case) -> Cost:
        return self.costs.get(case.name, UNKNOWN)

    def need(self, case: Case, lane: Lane) -> float:
        if "timing" in case.marks:
            return len(lane.cores)
        if self.packing is Packing.APART and not case.is_unit:
            return len(lane.cores) / (2 if self.cost(case).cores <= WAITING else 1)
        most = len(lane.cores) / 2 if self.packing is Packing.CROWDED else len(lane.cores)
        return min(most, max(LEAST, HEADROOM * self.cost(case).cores))

    def take(self) -> tuple[Case, list[int]] | None:
        """The next test and its cores, if one can start now."""
        # The fullest lane comes first, which keeps others empty for the tests that need a whole one.
        lanes = sorted((lane for lane in self.lanes if lane.room() >= LEAST), key=Lane.room)
        for case in self.waiting:
            if case.marks.keys() & {"first", "alone"}:
                if any(lane.reserved for lane in self.lanes):
                    return None
                self.waiting.remove(case)
                for lane in self.lanes:
                    lane.reserved[case] = len(lane.cores)
                return case, self.cores
            for lane in lanes:
                if (need := self.need(case, lane)) <= lane.room():
                    self.waiting.remove(case)
                    lane.reserved[case] = need
                    return case, lane.cores
        return None

    def release(self, case: Case) -> None:
        for lane in self.lanes:
            lane.reserved.pop(case, None)


def forecast(queue: Queue) -> float:
    """The seconds that the queue would take, if each test took its recorded time."""
    now = 0.0
    ends: dict[Case, float] = {}
    while queue.waiting or ends:
        while taken := queue.take():
            ends[taken[0]] = now + queue.cost(taken[0]).seconds
        case = min(ends, key=ends.__getitem__)
        now = ends.pop(case)
        queue.release(case)
    return now
