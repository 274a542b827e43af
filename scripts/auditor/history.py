"""Stamped pages, the clients' record of them, and the checks on that record."""

import hashlib
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from .nbd import PAGE

GARBAGE = -1


def stamp(region: str, page: int, value: int, size: int = PAGE) -> bytes:
    """A page whose every byte follows from its place and value. Value 0 is a page never written."""
    if value == 0:
        return bytes(size)
    return value.to_bytes(8, "big") + hashlib.shake_128(f"{region} {page} {value}".encode()).digest(size - 8)


def value_of(region: str, page: int, data: bytes) -> int:
    value = int.from_bytes(data[:8], "big")
    return value if data == stamp(region, page, value) else GARBAGE


class Op(NamedTuple):
    """One page of one request, timed in Unix nanoseconds. A write with no acknowledgement ends at infinity."""

    task: str
    region: str
    page: int
    write: bool
    value: int
    start: float
    end: float


def unlinearizable(ops: Iterable[Op]) -> list[str]:
    pages = defaultdict(list)
    for op in ops:
        pages[op.region, op.page].append(op)
    return [f"{place}: {why}" for place, record in pages.items() if (why := _judge_page(record))]


def _judge_page(ops: list[Op]) -> str | None:
    """Values are unique, so each has a zone between its operations' first end and last start.

    If the end comes first, the page held that value throughout. Otherwise it held it at some moment within.
    """
    written = {op.value: op.start for op in ops if op.write} | {0: 0.0}
    first_end: dict[int, float] = {0: 0.0}
    last_start: dict[int, float] = {0: 0.0}
    for op in ops:
        if written.get(op.value, math.inf) > op.end or op.value not in written:
            return f"read what nobody had written: {op}"
        first_end[op.value] = min(first_end.get(op.value, math.inf), op.end)
        last_start[op.value] = max(last_start.get(op.value, 0.0), op.start)
    held = sorted((end, last_start[value], value) for value, end in first_end.items() if end < last_start[value])
    for (_, until, one), (since, _, other) in pairwise(held):
        if since < until:
            return f"held both {one} and {other} at {since}"
    for value, end in first_end.items():
        start = last_start[value]
        at = bisect_right(held, (start,)) - 1
        if start <= end and at >= 0 and end < held[at][1]:
            return f"value {held[at][2]} was read after {value} had replaced it, by {end}"
    return None


def late_acks(ops: Iterable[Op], declared: dict[str, int]) -> list[str]:
    """Requests that a task began after its declaration, and that were acknowledged."""
    return [f"late answer: {op}" for op in ops if op.start > declared.get(op.task, math.inf) and op.end < math.inf]


def unfenced(ops: list[Op], declared: dict[str, int]) -> list[str]:
    """Dead tasks' writes that took effect after their declarations."""
    read = {(op.region, op.page, op.value) for op in ops if not op.write}
    complaints, bounded = [], []
    for op in ops:
        death = declared.get(op.task)
        if death is None or op.end < math.inf:
            bounded.append(op)
        elif (op.region, op.page, op.value) in read:
            if op.start > death:
                complaints.append(f"a write begun after the declaration was read: {op}")
            bounded.append(op._replace(end=max(death, op.start)))
    return complaints + unlinearizable(bounded)
