"""What an unfinished run was doing, as seen from outside."""

import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from .usage import read

WATCH_SECONDS = 0.5
FRAMES_MAX = 4


def threads_of(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def seconds_run(thread: Path) -> float:
    return int(read(thread / "schedstat").partition(" ")[0] or 0) / 1e9


def place(thread: Path) -> str:
    """Its name, its state, and where it waits in the kernel."""
    state = read(thread / "stat").rpartition(") ")[2][:1]
    frames = [line.split()[1].partition("+")[0] for line in read(thread / "stack").splitlines()]
    return " ".join([read(thread / "comm").strip(), state, "<".join(frames[:FRAMES_MAX])]).strip()


def describe(pids: Iterable[int]) -> str:
    """A line for each process: how busy it is, and where its threads are."""
    threads = {pid: threads_of(pid) for pid in pids}
    before = {thread: seconds_run(thread) for its in threads.values() for thread in its}
    time.sleep(WATCH_SECONDS)
    lines = []
    for pid, its in threads.items():
        cores = sum(max(0, seconds_run(thread) - before[thread]) for thread in its) / WATCH_SECONDS
        places = "; ".join(f"{count} {where}" for where, count in Counter(map(place, its)).most_common() if where)
        lines += [f"  {pid} takes {cores:.2f} cores: {places}"] if places else []
    return "\n".join(lines)


def stolen_seconds() -> float:
    """How long the cores of a virtual machine have waited for its host's, in all."""
    return int(read("/proc/stat").split()[8]) / 100
