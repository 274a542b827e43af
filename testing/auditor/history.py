"""Self-identifying page contents, the record of one request, and the calls that have a list of such records judged."""

import hashlib
import math
from collections.abc import Iterable
from typing import NamedTuple

from . import checker
from .nbd import PAGE

GARBAGE = -1
LINEARIZABLE, NO_LATE_ACKS, FENCED = 3, 4, 5  # The numbers of the promises in docs/promises.md.


def stamp(region: str, page: int, value: int, size: int = PAGE) -> bytes:
    """Returns page contents that depend on the region, the page and `value`. Value 0 gives a page of zeros."""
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


def _violations(kind: str, ops: Iterable[Op], declared: dict[str, int], *promises: int) -> list[str]:
    """Has the checker judge `ops`, and returns one line for each violation of these promises."""
    tasks: dict[str, int] = {}
    regions: dict[str, int] = {}
    record = checker.record()
    for op in ops:
        task, region = tasks.setdefault(op.task, len(tasks)), regions.setdefault(op.region, len(regions))
        end = checker.NEVER if op.end == math.inf else int(op.end)
        record["ops"].append(checker.operation(task, region, op.page, op.write, op.value, int(op.start), end))
    record["tasks"] = [checker.task(name) for name in tasks]
    record["regions"] = [checker.region(name) for name in regions]
    record["deaths"] = [checker.death(declared[name], [index]) for name, index in tasks.items() if name in declared]
    findings, lines = checker.ask(kind, record), []
    for promise in promises:
        finding = findings[str(promise)]
        # The checker describes only its first few violations, and counts the rest.
        lines += finding["complaints"] + ["another violation"] * (finding["violations"] - len(finding["complaints"]))
    return lines


def unlinearizable(ops: Iterable[Op]) -> list[str]:
    """Describes each page whose operations fit no sequential order."""
    return _violations("Pages", ops, {}, LINEARIZABLE)


def late_acks(ops: Iterable[Op], declared: dict[str, int]) -> list[str]:
    """Describes each request that was acknowledged although it began after its task was declared dead."""
    return _violations("Answers", (op for op in ops if op.task in declared), declared, NO_LATE_ACKS)


def unfenced(ops: Iterable[Op], declared: dict[str, int]) -> list[str]:
    """Describes each page that is not linearizable if a task's writes must take effect before it is declared dead."""
    return _violations("Pages", ops, declared, LINEARIZABLE, FENCED)
