"""Decides which test runs next, and on which cores.

The cores are split into lanes of four. A test sees all the cores of its lane, so that its threads really run at once.
Tests that mostly wait share a lane, and the others have one to themselves.
"""

from dataclasses import dataclass, field
from pathlib import Path

from cases import Case

DURATIONS = Path(__file__).with_name("durations.tsv")
LANE_CORES = 4

# A test reserves this many times the cores that it keeps busy on average, since its load comes in bursts.
HEADROOM = 2
# The fewest cores that a test reserves.
LEAST = 1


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


class Queue:
    """Hands out the longest test for which some lane has room. Tests that are marked `alone` come last."""

    def __init__(self, cases: list[Case], costs: dict[str, Cost], cores: list[int]) -> None:
        self.costs = {case: costs.get(case.name, UNKNOWN) for case in cases}
        self.waiting = sorted(cases, key=lambda case: ("alone" in case.marks, -self.costs[case].seconds))
        self.cores = cores
        count = max(1, len(cores) // LANE_CORES)
        self.lanes = [Lane(cores[n * len(cores) // count : (n + 1) * len(cores) // count]) for n in range(count)]

    def need(self, case: Case, lane: Lane) -> float:
        if "timing" in case.marks:
            return len(lane.cores)
        return min(len(lane.cores), max(LEAST, HEADROOM * self.costs[case].cores))

    def take(self) -> tuple[Case, list[int]] | None:
        """The next test and its cores, if one can start now."""
        # The fullest lane comes first, which keeps others empty for the tests that need a whole one.
        lanes = sorted((lane for lane in self.lanes if lane.room() >= LEAST), key=Lane.room)
        for case in self.waiting:
            if "alone" in case.marks:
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
