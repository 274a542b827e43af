"""Converts a declaration's timestamp, which is on the leader's wall clock, to the recorder's monotonic clock."""

from itertools import pairwise
from typing import NamedTuple

WINDOW = 1e9  # Nanoseconds on either side of a declaration in which its leader must have kept answering.


class Reading(NamedTuple):
    """A reading of another host's wall clock, with our times just before and just after it."""

    asked: int
    theirs: int
    answered: int


def place(stamp: int, seen: int, readings: list[Reading]) -> tuple[int, int] | None:
    """Returns the earliest and the latest time on our clock that `stamp` can stand for.

    Returns None if the host was unreachable, or its clock jumped, around the time at which we first saw the event.
    """
    near = [each for each in readings if abs(each.asked - seen) < 2 * WINDOW]
    if not near or near[0].asked > seen - WINDOW or near[-1].asked < seen + WINDOW / 2:
        return None
    earliest = stamp + max(each.asked - each.theirs for each in near)
    latest = stamp + min(each.answered - each.theirs for each in near)
    steady = all(later.answered - sooner.asked < WINDOW / 2 for sooner, later in pairwise(near))
    return (earliest, latest) if steady and near[0].asked < earliest <= min(latest, seen) else None
