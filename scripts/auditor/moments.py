"""Places a declaration, which bears the leader's wall-clock stamp, on the recorder's monotonic clock."""

from itertools import pairwise
from typing import NamedTuple

WINDOW = 1e9  # Nanoseconds on either side of a declaration in which its leader must have kept answering.


class Reading(NamedTuple):
    """A host's wall clock, read between two of our times."""

    asked: int
    theirs: int
    answered: int


def place(stamp: int, seen: int, readings: list[Reading]) -> tuple[int, int] | None:
    """The earliest and latest that `stamp` can be. None if near `seen` the host was unreachable, or its clock set."""
    near = [each for each in readings if abs(each.asked - seen) < 2 * WINDOW]
    if not near or near[0].asked > seen - WINDOW or near[-1].asked < seen + WINDOW / 2:
        return None
    earliest = stamp + max(each.asked - each.theirs for each in near)
    latest = stamp + min(each.answered - each.theirs for each in near)
    steady = all(later.answered - sooner.asked < WINDOW / 2 for sooner, later in pairwise(near))
    return (earliest, latest) if steady and near[0].asked < earliest <= min(latest, seen) else None
