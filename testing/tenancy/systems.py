"""The ways of running a job that are compared, each of which says what a run cost."""

import contextlib
import json
import os
import secrets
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


class System:
    """Runs jobs natively, with all of their memory."""

    name = "native"
    may_kill = False
    binary: Path | None = None

    @contextlib.contextmanager
    def ready(self) -> Iterator[None]:
        """Surrounds one run, or several at once."""
        yield

    def confine(self, task: str, cap_mib: int, memory: Path, is_guaranteed: bool = False) -> list[str]:
        """The prefix that keeps a command within a cap. The command starts in the cgroup `memory`.

        A pool may take a part of the cap away, unless it `is_guaranteed`.
        """
        return []

    def count(self, task: str, memory: Path, result: Result) -> None:
        """Adds what the system itself knows of a task that has done its work."""

    def explain(self, task: str) -> str:
        """What the system itself knows of a task that has not finished."""
        return ""

    def shared_seconds(self) -> float:
        """The processor time that has been spent outside the tasks."""
        return 0

    def parts(self) -> dict[int, str]:
        """The processes on this machine that spend that time, each with its kind."""
        return {}

    def held_elsewhere_mib(self) -> dict[str, float]:
        """The host's memory that holds tenants' pages, and that they are not charged for."""
        return {}

    def run(
        self,
        job: Job,
        cap_mib: int = 0,
        limit: float = 900,
        period: float = 0.2,
        weigh: bool = False,
        parent: Path | None = None,
        is_guaranteed: bool = False,
    ) -> Result:
        """With `weigh`, the result's peak is all that the task took, and its time means less. `parent` is a memory cgroup."""
        task = f"job-{secrets.token_hex(4)}"
        with usage.cgroup("memory", parent) as memory, usage.cgroup("cpuacct") as processor:
            confined = self.confine(task, cap_mib, memory, is_guaranteed)
            prefix = [*usage.joining(memory), *usage.joining(processor), *confined]

            def at_end(result: Result) -> None:
                result.processor_seconds = usage.processor_seconds(processor)
                self.count(task, memory, result)

            scales = (lambda: usage.true_mib(memory)) if weigh else None
            return measure(job, prefix, limit, period, at_end, scales, lambda: self.explain(task))


@dataclass
class Pool:
    mib: int
    floor_percent: int
    """The share of its cap that each tenant is sure of."""


@dataclass(kw_only=True)
class Paged(System):
    name: str
    command: list[str]
    binary: Path
    group: Path
    """The cpuacct cgroup of the rack's parts on this machine."""
    pool: Pool | None = None
    has_shown_parts: threading.Lock = field(default_factory=threading.Lock)

    def confine(self, task: str, cap_mib: int, memory: Path, is_guaranteed: bool = False) -> list[str]:
        local = f"{cap_mib}MiB"
        if self.pool:
            local = f"{cap_mib if is_guaranteed else max(1, cap_mib * self.pool.floor_percent // 100)}MiB.."
        return [*self.command, "run", "--json", "--summary", "--local", local, "--name", task, "--"]

    def status(self) -> Json:
        status: Json = json.loads(call(Path("/"), *self.command, "status", "--json"))
        return status

    def parts(self) -> dict[int, str]:
        here = usage.members(self.group)
        return {part["pid"]: part["kind"] for part in self.status()["parts"] if part["pid"] in here}

    def count(self, task: str, memory: Path, result: Result) -> None:
        row: Json = next((row for row in self.status()["tasks"] if row["name"] == task), {})
        result.faults, result.remote_faults = row.get("faults", 0), row.get("remote_faults", 0)
        result.stall_seconds = row.get("stall_seconds", 0)

    def explain(self, task: str) -> str:
        asked = subprocess.run(["timeout", "3", *self.command, "status"], capture_output=True, text=True, check=False)
        first, *rest = (asked.stdout + asked.stderr or "`status` did not answer").splitlines()
        rows = [" ".join(row.split()) for row in rest if task in row.split()]
        pids = usage.members(self.group)
        # One look at the rack is enough for a whole crowd.
        rack = ["the rack:", stuck.describe(pids)] if self.has_shown_parts.acquire(blocking=False) else []
        return "\n".join([first, *rows, *rack])

    def shared_seconds(self) -> float:
        return usage.processor_seconds(self.group)


@dataclass(kw_only=True)
class Swap(System):
    name: str
    file: str
    may_kill = True

    @contextlib.contextmanager
    def ready(self) -> Iterator[None]:
        """Changes the whole machine's settings for a while. The users of zswap and zram turn swap's read-ahead off."""
        enabled, cluster = "Y" if self.name == "zswap" else "N", "3" if self.name == "swap" else "0"
        with contextlib.ExitStack() as restore:
            for setting, value in {ZSWAP / "enabled": enabled, Path("/proc/sys/vm/page-cluster"): cluster}.items():
                restore.callback(setting.write_text, setting.read_text())
                setting.write_text(value)
            subprocess.run(["swapon", self.file], check=True)
            restore.callback(subprocess.run, ["swapoff", self.file], check=True)
            yield

    def held_elsewhere_mib(self) -> dict[str, float]:
        if self.name == "zram":
            return {"zram": int(usage.read(f"/sys/block/{Path(self.file).name}/mm_stat").split()[2]) / 2**20}
        return {"zswap": usage.mib(usage.read("/proc/meminfo"), "Zswap")} if self.name == "zswap" else {}

    def confine(self, task: str, cap_mib: int, memory: Path, is_guaranteed: bool = False) -> list[str]:
        (memory / "memory.limit_in_bytes").write_text(f"{cap_mib}M")
        return []

    def count(self, task: str, memory: Path, result: Result) -> None:
        result.faults = usage.major_faults(memory)


@contextlib.contextmanager
def swap(name: str, gib: int) -> Iterator[System]:
    """All tenants share one file, or with `zram` one device."""
    with contextlib.ExitStack() as stack:
        if name == "zram":
            path = call(Path("/"), "zramctl", "--find", f"--size={gib}G", "--algorithm=lz4").strip()
            stack.callback(call, Path("/"), "zramctl", "--reset", path)
        else:
            file = stack.enter_context(tempfile.NamedTemporaryFile(prefix="fatewire-swap-", dir="/var/tmp"))
            os.posix_fallocate(file.fileno(), 0, gib << 30)
            path = file.name
        call(Path("/"), "mkswap", path)
        yield Swap(name=name, file=path)


@contextlib.contextmanager
def rack(name: str, binary: Path, links: str, pool: Pool | None = None, folder: Path | None = None) -> Iterator[System]:
    """With `tls`, the tenants, the switch and each copy of a page are on hosts of their own.

    With a `folder`, it is the rack that already runs there. That rack's processor time is not counted.
    """
    with usage.cgroup("cpuacct") as parts, contextlib.ExitStack() as stack:
        with usage.within(parts):
            if folder:
                command = [str(binary.resolve()), "--dir", str(folder)]
            elif links == "tls":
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
                options += ["--local-pool", f"{pool.mib}MiB"] if pool else []
                command = stack.enter_context(scratch_rack(binary, *options)).command
        if pool and (folder or links == "tls"):
            call(Path("/"), *command, "pool", "--size", f"{pool.mib}MiB")
        yield Paged(name=name, command=command, binary=binary.resolve(), group=parts, pool=pool)
