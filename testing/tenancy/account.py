"""Where a host's time goes, as seen from outside, so that any build and any other system can be measured alike.

The scheduler's own counters give each thread's time on a core and in a queue for one. Samples of a sleeping thread's
kernel stack say what it waits for. Threads that wait for work or for each other are left out.
"""

import os
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .stuck import threads_of
from .usage import EVICTOR, read

WAITS = {
    "handle_userfault": "pages",
    "userfaultfd_event": "tracer",
    "ptrace_stop": "tracer",
    "seccomp": "tracer",
    "fuse_do_readfolio": "tracer",  # The gate.
    "folio_wait": "disk",
    "io_schedule": "disk",
    "rwsem_down": "locks",
    "vma_start_write": "locks",
}
"""What a thread waits for, by the first of these that its stack has."""
PAGER_THREADS = {"server": "faults", "reclaimer": "eviction", EVICTOR: "eviction"}
"""A pager's other threads follow the program's calls."""

Seconds = Counter[tuple[str, str]]
"""By who spent them, and on what. They are counted in microseconds."""


@dataclass
class Thread:
    ran: int = 0
    queued: int = 0
    wait: str | None = None


def wait_of(thread: Path) -> str | None:
    """A woken thread still has the stack that it slept with, and one that runs has none, so the state lies between two."""
    before, state = read(thread / "stack"), read(thread / "stat").rpartition(") ")[2][:1]
    stack = "" if state == "R" else before or read(thread / "stack")
    return next((wait for frame, wait in WAITS.items() if frame in stack), None)


def program_of(pid: int) -> str:
    try:
        return os.readlink(f"/proc/{pid}/exe")
    except OSError:
        return ""


def cores_seconds(cores: Iterable[int]) -> Seconds:
    names, tick = {f"cpu{core}" for core in cores}, 10**6 // os.sysconf("SC_CLK_TCK")
    rows = [list(map(int, row[1:])) for row in map(str.split, read("/proc/stat").splitlines()) if row[0] in names]
    columns = {"idle": 3, "idle-on-disk": 4, "stolen": 7}
    return Counter({("cores", name): tick * sum(row[column] for row in rows) for name, column in columns.items()})


class Account:
    """Sums up from when it is made."""

    def __init__(self, binary: Path | None, parts: dict[int, str], cores: set[int]) -> None:
        """`binary` is the pagers', `parts` has the kind of each of the rack's processes, and `cores` are the host's."""
        self.binary, self.parts, self.cores = str(binary), parts, cores
        self.threads: dict[Path, Thread] = {}
        self.spent: Seconds = Counter()
        self.sampled = time.monotonic()
        self.sample([])
        self.spent = Counter()
        self.spent.subtract(cores_seconds(cores))

    def sample(self, tenants: Iterable[tuple[str, int]]) -> None:
        """Takes each tenant's kind, with each of its processes."""
        now = time.monotonic()
        period, self.sampled = int((now - self.sampled) * 1e6), now
        self.spent["cores", "all"] += period * len(self.cores)
        for pid, kind in self.parts.items():
            for path in threads_of(pid):
                self.spent["rack", kind] += self._advance(path)[1]
        for kind, pid in tenants:
            is_pagers = program_of(pid) == self.binary or read(f"/proc/{pid}/comm").strip() == EVICTOR
            for path in threads_of(pid):
                thread, ran, queued = self._advance(path)
                if not is_pagers:
                    thread.wait = wait_of(path) if ran or thread.wait else None
                    self.spent.update({(kind, "computing"): ran, (kind, "core"): queued})
                    self.spent.update({(kind, thread.wait): period} if thread.wait else {})
                elif ran:
                    job = PAGER_THREADS.get(read(path / "comm").strip(), "calls")
                    self.spent.update({("pagers", job): ran, ("pagers' queues", job): queued})

    def _advance(self, path: Path) -> tuple[Thread, int, int]:
        """The thread, and its time on a core and in a queue since the last look."""
        thread = self.threads.setdefault(path, Thread())
        before = thread.ran, thread.queued
        if counts := read(path / "schedstat").split():
            thread.ran, thread.queued = int(counts[0]) // 1000, int(counts[1]) // 1000
        return thread, max(0, thread.ran - before[0]), max(0, thread.queued - before[1])

    def so_far(self) -> dict[str, dict[str, float]]:
        """In seconds. The cores' `rest` is what load generators, the benchmark and the ends of short threads took."""
        spent = self.spent.copy()
        spent.update(cores_seconds(self.cores))
        table: dict[str, dict[str, float]] = {}
        for (who, what), micros in sorted(spent.items()):
            table.setdefault(who, {})[what] = micros / 1e6
        cores = table["cores"]
        whole = cores.pop("all", 0)
        cores["programs"] = sum(row.get("computing", 0) for row in table.values())
        cores |= {who: sum(table.get(who, {}).values()) for who in ("pagers", "rack")}
        cores["rest"] = whole - sum(cores.values())
        return table
