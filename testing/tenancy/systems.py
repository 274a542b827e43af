"""The ways of running a job that are compared, each of which says what a run cost."""

import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from harness import namespaces
from harness.driver import Json

from . import stuck, usage
from .jobs import Job, call
from .runs import Result, measure, scratch_rack

LINKS = ["default", "shared", "sockets", "tls"]
ZSWAP = Path("/sys/module/zswap/parameters")
task_numbers = itertools.count()


class System:
    """Runs jobs natively, with all of their memory."""

    name = "native"
    may_kill = False

    @contextlib.contextmanager
    def ready(self) -> Iterator[None]:
        """Surrounds one run, or several at once."""
        yield

    def confine(self, task: str, cap_mib: int, memory: Path) -> list[str]:
        """The prefix that keeps a command within a cap. The command starts in the cgroup `memory`."""
        return []

    def count(self, task: str, memory: Path, result: Result) -> None:
        """Adds what the system itself knows of a task that has done its work."""

    def explain(self, task: str) -> str:
        """What the system itself knows of a task that has not finished."""
        return ""

    def shared_seconds(self) -> float:
        """The processor time that has been spent outside the tasks."""
        return 0

    def run(self, job: Job, cap_mib: int = 0, limit: float = 900, period: float = 0.2, weigh: bool = False) -> Result:
        """With `weigh`, the result's peak is all that the task took, and its time means less."""
        task = f"job{next(task_numbers)}"
        with usage.cgroup("memory") as memory, usage.cgroup("cpuacct") as processor:
            prefix = [*usage.joining(memory), *usage.joining(processor), *self.confine(task, cap_mib, memory)]

            def at_end(result: Result) -> None:
                result.processor_seconds = usage.processor_seconds(processor)
                self.count(task, memory, result)

            scales = (lambda: usage.true_mib(memory)) if weigh else None
            return measure(job, prefix, limit, period, at_end, scales, lambda: self.explain(task))


@dataclass(kw_only=True)
class Paged(System):
    name: str
    command: list[str]
    parts: Path
    """The cpuacct cgroup of the rack's parts."""
    has_shown_parts: threading.Lock = field(default_factory=threading.Lock)

    def confine(self, task: str, cap_mib: int, memory: Path) -> list[str]:
        return [*self.command, "run", "--local", f"{cap_mib}MiB", "--name", task, "--"]

    def count(self, task: str, memory: Path, result: Result) -> None:
        status = json.loads(call(Path("/"), *self.command, "status", "--json"))
        row: Json = next((row for row in status["tasks"] if row["name"] == task), {})
        result.faults, result.remote_faults = row.get("faults", 0), row.get("remote_faults", 0)
        result.stall_seconds = row.get("stall_seconds", 0)

    def explain(self, task: str) -> str:
        asked = subprocess.run(["timeout", "3", *self.command, "status"], capture_output=True, text=True, check=False)
        first, *rest = (asked.stdout + asked.stderr or "`status` did not answer").splitlines()
        rows = [" ".join(row.split()) for row in rest if task in row.split()]
        pids = map(int, usage.read(self.parts / "cgroup.procs").split())
        # One look at the rack is enough for a whole crowd.
        rack = ["the rack:", stuck.describe(pids)] if self.has_shown_parts.acquire(blocking=False) else []
        return "\n".join([first, *rows, *rack])

    def shared_seconds(self) -> float:
        return usage.processor_seconds(self.parts)


@dataclass(kw_only=True)
class Swap(System):
    name: str
    file: str
    may_kill = True

    @contextlib.contextmanager
    def ready(self) -> Iterator[None]:
        """Changes the whole machine's settings for a while. zswap's users turn swap's read-ahead off."""
        enabled, cluster = ("Y", "0") if self.name == "zswap" else ("N", "3")
        with contextlib.ExitStack() as restore:
            for setting, value in {ZSWAP / "enabled": enabled, Path("/proc/sys/vm/page-cluster"): cluster}.items():
                restore.callback(setting.write_text, setting.read_text())
                setting.write_text(value)
            subprocess.run(["swapon", self.file], check=True)
            restore.callback(subprocess.run, ["swapoff", self.file], check=True)
            yield

    def confine(self, task: str, cap_mib: int, memory: Path) -> list[str]:
        (memory / "memory.limit_in_bytes").write_text(f"{cap_mib}M")
        return []

    def count(self, task: str, memory: Path, result: Result) -> None:
        result.faults = usage.major_faults(memory)


@contextlib.contextmanager
def swap(name: str, gib: int) -> Iterator[System]:
    with tempfile.NamedTemporaryFile(prefix="fatewire-swap-", dir="/var/tmp") as file:
        os.posix_fallocate(file.fileno(), 0, gib << 30)
        call(Path("/"), "mkswap", file.name)
        yield Swap(name=name, file=file.name)


@contextlib.contextmanager
def rack(name: str, binary: Path, links: str) -> Iterator[System]:
    """With `tls`, the tenants, the switch and each copy of a page are on hosts of their own."""
    with usage.cgroup("cpuacct") as parts, contextlib.ExitStack() as stack:
        with usage.within(parts):
            if links == "tls":
                shares = ["processors = 4", "switches = 1", "memory = 2", "memory = 2"]
                hosts = {
                    f"{name.split('/')[0]}{number}": namespaces.Host(share, "ctl0" if "switches" in share else None)
                    for number, share in enumerate(shares)
                }
                client = next(iter(hosts))
                started = namespaces.started(str(binary.resolve()), hosts, client, None, len(os.sched_getaffinity(0)))
                command = stack.enter_context(started).command(client)
            else:
                options = [] if links == "default" else ["--links", links]
                command = stack.enter_context(scratch_rack(binary, *options)).command
        yield Paged(name=name, command=command, parts=parts)
