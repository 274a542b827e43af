"""A full host: many tenants at once, each against its own time in a native crowd."""

import contextlib
import json
import math
import os
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from . import usage
from .account import Account
from .jobs import Cache, Failed, Job, call
from .runs import Result, interrupted
from .systems import System

WEIGH_SECONDS = 0.05
PACED_RATE = 5000
WAITS = ["remote", "first_touch", "room"]


@dataclass
class Tenant:
    kind: str
    job: Job
    alone: Result
    """Its native run by itself, which gives its answer and its peak."""


@dataclass
class Round:
    """One crowd's run. It lasts until every tenant has ended once."""

    runs: list[list[Result]] = field(default_factory=list)
    """Each tenant's runs that ended within it."""
    mishaps: list[str] = field(default_factory=list)
    processor_share: float = 1
    """The processor time of the tenants and the rack, over the tenants'."""
    memory: list[dict[str, float]] = field(default_factory=list)
    """Samples, in MiB."""
    account: dict[str, dict[str, float]] = field(default_factory=dict)
    """Until nine tenths of the tenants had ended."""
    paced: dict[str, float] = field(default_factory=dict)

    def total(self, figure: Callable[[Result], float]) -> float:
        """The sum over the tenants, for one run of each."""
        return sum(statistics.mean(map(figure, runs)) for runs in self.runs)

    def seconds(self) -> list[float]:
        return [statistics.mean(run.seconds for run in runs) for runs in self.runs]

    def processor_seconds(self) -> float:
        return self.total(lambda run: run.processor_seconds) * self.processor_share

    def p99_ms(self) -> float:
        """The worst of the caches whose load times its requests. That load keeps 64 requests in flight."""
        return max(run.figures.get("p99_us", 0) for runs in self.runs for run in runs) / 1e3


class PacedCache:
    """A memcached that is full before the crowd begins, and serves requests at fixed times until it has ended."""

    def __init__(self, inputs: Path, scale: float) -> None:
        self.server = Cache("memcached", inputs, scale)

    def job(self, meanwhile: Callable[[], None]) -> Job:
        def client(folder: Path) -> str:
            call(folder, *self.server.load)
            command = list(map(str, [*self.server.load, PACED_RATE * 3600, PACED_RATE]))
            with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
                try:
                    time.sleep(1)
                    load.send_signal(signal.SIGUSR1)
                    meanwhile()
                    load.send_signal(signal.SIGUSR1)
                    lines, complaint = load.communicate()
                finally:
                    load.kill()
            if load.returncode:
                raise Failed(f"the load ended with {load.returncode}: {complaint}")
            (folder / "figures").write_text(lines.splitlines()[-1])
            return ""

        return Job(self.server.command, client)


@contextlib.contextmanager
def watching(look: Callable[[], None], cores: set[int]) -> Iterator[None]:
    is_over = threading.Event()

    def watch() -> None:
        os.sched_setaffinity(0, cores)
        while not is_over.wait(WEIGH_SECONDS):
            look()

    with ThreadPoolExecutor(1) as thread:
        watcher = thread.submit(watch)
        try:
            yield
        finally:
            is_over.set()
        watcher.result()


@dataclass
class Crowd:
    tenants: list[Tenant]
    attempt: Callable[[System, Result, Callable[[], Result]], Result | str]
    """Checks a run against the native one, and names its mishap if it has one."""
    loops: bool
    """Each tenant starts again until all have ended once. Runs that outlast the round are checked, but not counted."""
    accounts: bool
    watchers_cores: set[int]
    paced: PacedCache | None = None

    def play(self, system: System, caps_mib: list[int], limit: float, paced_mib: int = 0) -> Round:
        """The paced cache, if there is one, is sure of all of `paced_mib`."""
        played = Round([[] for _ in self.tenants])
        with system.ready(), usage.cgroup("memory") as group:
            if not self.paced:
                self._play(played, system, caps_mib, limit, group)
                return played
            job = self.paced.job(lambda: self._play(played, system, caps_mib, limit, group))
            run = system.run(job, paced_mib, math.inf, 0.5, parent=group, is_guaranteed=True)
            played.paced = run.figures
        return played

    def _play(self, played: Round, system: System, caps_mib: list[int], limit: float, group: Path) -> None:
        ended: set[int] = set()
        spent: list[float] = []
        account = Account(system.binary, system.parts(), os.sched_getaffinity(0)) if self.accounts else None

        def repeat(index: int, home: Path) -> None:
            tenant = self.tenants[index]
            while len(ended) < len(self.tenants) and not interrupted:
                run = self.attempt(
                    system, tenant.alone, lambda: system.run(tenant.job, caps_mib[index], limit, 0.5, parent=home)
                )
                if isinstance(run, str):
                    played.mishaps.append(run)
                else:
                    spent.append(run.processor_seconds)
                    played.runs[index] += [run] if len(ended) < len(self.tenants) else []
                ended.add(index)
                if isinstance(run, str) or not self.loops:
                    return

        def look() -> None:
            if len(ended) < len(self.tenants):
                played.memory.append(usage.held_mib(group) | system.held_elsewhere_mib())
            if account and len(ended) < 0.9 * len(self.tenants):
                account.sample((kind, pid) for kind, home in homes.items() for pid in usage.members(home))
                played.account = account.so_far()

        with contextlib.ExitStack() as stack:
            homes = {kind: stack.enter_context(usage.cgroup("memory", group)) for kind in self.kinds()}
            before = system.shared_seconds()
            # If this is interrupted, the tenants report before their rack is stopped.
            with watching(look, self.watchers_cores), ThreadPoolExecutor(len(self.tenants)) as threads:
                list(threads.map(repeat, range(len(self.tenants)), (homes[it.kind] for it in self.tenants)))
            played.processor_share += (system.shared_seconds() - before) / (sum(spent) or 1)

    def kinds(self) -> list[str]:
        return list(dict.fromkeys(tenant.kind for tenant in self.tenants))

    def by_kind(self, values: list[float]) -> dict[str, float]:
        pairs = list(zip(self.tenants, values, strict=True))
        return {kind: statistics.geometric_mean(it for who, it in pairs if who.kind == kind) for kind in self.kinds()}

    def figures(self, played: Round, natives: list[Round]) -> dict[str, float]:
        """A round without mishaps, against the natives' medians. The slowest of those is left out, as it read from the disk."""
        natives = sorted(natives, key=lambda it: statistics.geometric_mean(it.seconds()))[:-1]

        def native(figure: Callable[[Round], float]) -> float:
            return statistics.median(map(figure, natives))

        times = [self.by_kind(it.seconds()) for it in natives]
        basis = {kind: statistics.median(it[kind] for it in times) for kind in self.kinds()}
        slowdowns = [took / basis[it.kind] for it, took in zip(self.tenants, played.seconds(), strict=True)]
        kinds, faults = self.by_kind(slowdowns), played.total(lambda run: run.faults)
        half, nine_tenths, last = marks([runs[0].seconds for runs in played.runs])
        figures = {
            "x": statistics.geometric_mean(slowdowns),
            "worst_kind_x": max(kinds.values()),
            "worst_x": max(slowdowns),
            "p99_ms": played.p99_ms(),
            "native_p99_ms": native(Round.p99_ms),
            "native_s": statistics.geometric_mean(basis.values()),
            "half_s": half,
            "nine_tenths_s": nine_tenths,
            "last_s": last,
            "cpu_x": played.processor_seconds() / native(Round.processor_seconds),
            "faults_k": faults / 1e3,
            "remote_k": played.total(lambda run: run.remote_faults) / 1e3,
            "cpu_us": (played.processor_seconds() - native(Round.processor_seconds)) / max(faults, 1) * 1e6,
        }
        if played.paced:
            figures["paced_p99_ms"] = played.paced["p99_us"] / 1e3
            figures["native_paced_p99_ms"] = native(lambda it: it.paced["p99_us"]) / 1e3
        return figures | memory_figures(played) | {f"{kind}_x": it for kind, it in kinds.items()}

    def show_account(self, played: Round) -> str:
        """A line for each spender, with its seconds and the percent for each purpose. Then what the pagers counted."""
        lines = []
        for who, row in played.account.items():
            whole = sum(row.values()) or 1
            shares = [f"{what} {100 * it / whole:.0f}" for what, it in row.items() if abs(it) >= whole / 200]
            lines.append(f"{who} {whole:.0f}s: {', '.join(shares)}")
        firsts = [(tenant.kind, runs[0]) for tenant, runs in zip(self.tenants, played.runs, strict=True) if runs]
        for kind in self.kinds():
            if its := [run.summary for who, run in firsts if who == kind and "room_stall_seconds" in run.summary]:
                waits = (f"{what} {sum(it[f'{what}_stall_seconds'] for it in its):.1f}s" for what in WAITS)
                p50, p99 = (statistics.median(it[f"remote_fault_{what}_us"] for it in its) for what in ("p50", "p99"))
                misses = sum(it["remote_faults"] for it in its) / 1e3
                lines.append(f"{kind} waits: {', '.join(waits)}; {misses:.0f}k misses, p50 {p50:.0f}us, p99 {p99:.0f}us")
        phases = {
            "start": [run.start_seconds for _, run in firsts],
            "whole": [run.seconds for _, run in firsts],
            "exit": [run.end_seconds for _, run in firsts],
        }
        ends = (f"{phase} {'/'.join(f'{it:.2f}' for it in marks(its))}" for phase, its in phases.items() if its)
        last = [kind for kind, _ in sorted(firsts, key=lambda it: it[1].seconds)[-3:]]
        return "\n".join(f" {line}" for line in [*lines, f"50%/90%/last, s: {', '.join(ends)}; last: {' '.join(last)}"])


def marks(times: list[float]) -> list[float]:
    """The times by which half, nine tenths and all had ended."""
    return [sorted(times)[math.ceil(len(times) * share) - 1] for share in (0.5, 0.9, 1)]


def memory_figures(played: Round) -> dict[str, float]:
    columns = {name: [sample[name] for sample in played.memory] for name in played.memory[0]}
    peaks = {f"{name}_peak_MiB": max(column) for name, column in columns.items()}
    return {"local_mean_MiB": statistics.mean(columns["local"])} | peaks


def record(file: Path, label: str, played: Round) -> None:
    with file.open("a") as log:
        print(json.dumps({"system": label, **vars(played)}, default=vars), file=log)
