"""A client that races other clients on a few pages, as fast as it can.

Each half of a page is judged as a page of its own, so that writes of a half can race writes of the whole.
"""

import itertools
import math
import random
import time
from collections.abc import Callable, Iterable, Sequence

from .history import GARBAGE, Op, stamp
from .nbd import PAGE, Disk, Refused

HALF = PAGE // 2
HOT = [0, 0, 0, 0, 1, 2]
WRITES_MAX = 1 << 32  # The writes of one client. A value's higher bits hold the client's number.


def image(region: str, half: int, value: int) -> bytes:
    return stamp(region, half, value, HALF)


def is_whole(value: int) -> bool:
    """Even values are written to both halves at once."""
    return value % 2 == 0


def halves(region: str, page: int, data: bytes) -> list[int]:
    """Returns the value in each half of a page. Halves of two different whole-page writes count as garbage."""
    values = []
    for half, part in enumerate([data[:HALF], data[HALF:]], 2 * page):
        value = int.from_bytes(part[:8], "big")
        values.append(value if part == image(region, half, value) else GARBAGE)
    return [GARBAGE, GARBAGE] if all(map(is_whole, values)) and values[0] != values[1] else values


def look(task: str, region: str, disk: Disk, page: int, clock: Callable[[], int] = time.time_ns) -> list[Op]:
    start, data, end = clock(), disk.read(page), clock()
    seen = enumerate(halves(region, page, data), 2 * page)
    return [Op(task, region, half, False, value, start, end) for half, value in seen]


def race(
    task: str,
    region: str,
    uri: str,
    number: int,
    going: Callable[[], bool],
    clock: Callable[[], int] = time.time_ns,
    pages: Sequence[int] = HOT,
) -> tuple[list[Op], list[str]]:
    """Races until `going` returns false or the connection ends, and returns the operations and the errors.

    `number` must be unique to this client, since it makes the written values unique.
    """
    ops: list[Op] = []
    errors: list[str] = []
    values = itertools.count(number * WRITES_MAX + 2, 2)
    try:
        disk = Disk(uri)
        while going():
            page, choice = random.choice(pages), random.random()
            try:
                if choice < 0.5:
                    ops += look(task, region, disk, page, clock)
                    continue
                value = next(values) + (choice > 0.85)
                both = [2 * page, 2 * page + 1]
                parts = both if is_whole(value) else [random.choice(both)]
                data = b"".join(image(region, half, value) for half in parts)
                start, end = clock(), math.inf
                try:
                    disk.write(page, data, parts[0] % 2 * HALF)
                    end = clock()
                finally:
                    ops += [Op(task, region, half, True, value, start, end) for half in parts]
                if choice < 0.52:
                    disk.flush()
            except Refused:
                errors.append("refused")
    except OSError as error:
        errors.append("silent" if isinstance(error, TimeoutError) else "closed")
    return ops, errors


def overlaps(ops: Iterable[Op]) -> int:
    """How many acknowledged writes began while another task's write of that half was in flight."""
    count, last = 0, dict[tuple[str, int], Op]()
    for op in sorted((op for op in ops if op.write and op.end < math.inf), key=lambda op: op.start):
        before = last.get((op.region, op.page))
        count += bool(before and before.end > op.start and before.task != op.task)
        last[op.region, op.page] = op
    return count
