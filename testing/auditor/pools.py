"""Checks a host's pool twice: by the caps that `status` reports, and by the memory that the kernel counts.

Neither is read in one instant, so memory that changes hands could count twice. A task therefore counts with the least
that it had in some looks in a row.
"""

import contextlib
import math
import multiprocessing
import os
import re
import time
from collections import deque
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from harness import MIB, read_proc
from harness.driver import Json
from harness.namespaces import namespace

from .scorecard import Scorecard

LOOKS = 3
PAGER = "pager"
# What a pager may have beyond its cap for a moment: the copies of pages whose evictions are answered late.
UNCAPPED = 2 * MIB + 64 * 1024


class Look(NamedTuple):
    """The bytes of each task on one host, in Unix nanoseconds `at`. A key is the task's name, `#` and what tells its starts apart."""

    at: int
    host: str
    tasks: dict[str, int]


def judge(looks: list[Look], size: int, floors: dict[str, int], score: Scorecard, what: str) -> None:
    """Each pager among the looks allows `UNCAPPED` beyond the pool. A task that has reached its figure in `floors` must keep it."""
    recent: dict[str, deque[Look]] = {look.host: deque(maxlen=LOOKS) for look in looks}
    excesses: dict[tuple[str, int], tuple[int, Look]] = {}  # The worst of each host in each five seconds.
    least: dict[str, tuple[int, Look]] = {}
    most = f"most MiB {what} in a pool of {size // MIB}"
    for look in looks:
        recent[look.host].append(look)
        steady = {task: min(it.tasks.get(task, 0) for it in recent[look.host]) for task in look.tasks}
        total, spell = sum(steady.values()), (look.host, look.at // (5 * 10**9))
        if total > size + UNCAPPED * sum(task.startswith(PAGER) for task in steady):
            excesses[spell] = max(excesses.get(spell, (total, look)), (total, look), key=itemgetter(0))
        score.seen[most] = max(score.seen[most], total // MIB)
        score.seen[f"looks with nine tenths of a pool {what}"] += total >= 0.9 * size
        for task, amount in look.tasks.items():
            if task in least or amount >= floors.get(task.partition("#")[0], math.inf):
                least[task] = min(least.get(task, (amount, look)), (amount, look), key=itemgetter(0))
                score.checks["floors"] += 1
    score.tally("pool", len(looks), [f"{total / MIB:.1f} MiB {what}: {look}" for total, look in excesses.values()])
    for task, (amount, look) in least.items():
        score.check("floors", amount >= floors[task.partition("#")[0]], f"{task} fell to {amount / MIB:.1f} MiB {what}: {look}")


def granted(status: Json) -> list[Look]:
    """The caps of the programs that have started, and whose processor blades have answered."""
    looks: dict[str, Look] = {}
    for task in status["tasks"]:
        if task["state"] == "running" and task["pid"] and task["local_floor_bytes"] and task["local_bytes"]:
            host = task["processor"].partition("-")[0]
            look = looks.setdefault(host, Look(time.time_ns(), host, {}))
            # A program that is paused for its move still shows the cap that it had, and its loan shows any cut.
            cap = min(task["local_limit_bytes"], task["local_floor_bytes"] + task["loan_bytes"])
            look.tasks[f"{task['name']}#{task['id']}"] = cap
    return list(looks.values())


def networks_of(hosts: list[str]) -> dict[int, str]:
    return {os.stat(f"/run/netns/{namespace(host)}").st_ino: host for host in hosts}


def find(networks: dict[int, str], ticker: str) -> dict[str, dict[int, str]]:
    """The programs and pagers on each host, by name. It leaves out evictors, which share their programs' memory, and the
    processes above a service's pager, which no cap covers.
    """
    found: dict[str, dict[int, str]] = {host: {} for host in networks.values()}
    keepers: set[int] = set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError, LookupError):
            own = found[networks[os.stat(f"/proc/{pid}/ns/net").st_ino]]
            words, name = read_proc(pid, "cmdline").split("\0"), read_proc(pid, "comm").strip()
            if name in ("ticker", "redis-server"):
                own[pid] = words[1] if words[0] == ticker else "redis"
            elif name != "fatewire-evict" and {"attempt", "run"} & set(words[:4]):
                own[pid] = PAGER
                keepers.add(int(read_proc(pid, "stat").rpartition(")")[2].split()[1]))
    return {host: {pid: name for pid, name in own.items() if pid not in keepers} for host, own in found.items()}


def resident(pid: int) -> int:
    return sum(int(it) for it in re.findall(r"(?:RssAnon|VmPTE):\s+(\d+)", read_proc(pid, "status"))) * 1024


def watch(networks: dict[int, str], ticker: str, file: Path) -> None:
    with file.open("w", buffering=1) as out:
        while True:
            found = find(networks, ticker)
            for _ in range(20):
                for host, tasks in found.items():
                    sizes = [f"{name}#{pid}={size}" for pid, name in tasks.items() if (size := resident(pid))]
                    print(time.time_ns(), host, *sizes, file=out)
                time.sleep(0.01)


@contextlib.contextmanager
def measuring(hosts: list[str], ticker: str, file: Path) -> Iterator[list[Look]]:
    """Measures in another process. Its looks are in the list after the block."""
    looks: list[Look] = []
    (process := multiprocessing.Process(target=watch, args=(networks_of(hosts), ticker, file), daemon=True)).start()
    try:
        yield looks
    finally:
        process.kill()
        process.join()
    for at, host, *sizes in map(str.split, file.read_text().splitlines()):
        looks.append(Look(int(at), host, {task: int(size) for task, _, size in (it.partition("=") for it in sizes)}))
