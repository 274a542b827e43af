"""Running one job: natively, on a scratch rack, or on Linux swap."""

import argparse
import contextlib
import hashlib
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from auditor.rack import Rack, send, wait_for

from .jobs import Failed, Job, call

ZSWAP = Path("/sys/module/zswap/parameters")


@dataclass
class Result:
    seconds: float = 0
    answer: str = ""
    peak_mib: float = 0
    """The most resident anonymous memory in the first process and its descendants."""
    first_mib: float = 0
    """The most in the first process alone, which under `run` is the pager."""


def common_options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--fatewire", default="target/release/fatewire", type=Path, help="the binary")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of each job")
    return parser


def family(pid: int) -> list[int]:
    try:
        children = " ".join(task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/children"))
    except OSError:
        children = ""
    return [pid, *(member for child in children.split() for member in family(int(child)))]


def anonymous_mib(pid: int) -> float:
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024
    except (OSError, IndexError):
        return 0


def is_listening(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(path)) == 0


def measure(job: Job, prefix: Sequence[str] = (), limit: float = 900, period: float = 0.02) -> Result:
    """Runs a job behind a prefix for at most `limit` seconds, and samples its memory every `period`."""
    result, ended = Result(), threading.Event()

    def watch() -> None:
        while not ended.wait(period):
            sizes = list(map(anonymous_mib, family(child.pid)))
            result.peak_mib, result.first_mib = max(result.peak_mib, sum(sizes)), max(result.first_mib, sizes[0])
            if time.monotonic() - began > limit:
                kill()

    def kill() -> None:
        for pid in family(child.pid) if child.returncode is None else []:
            send(pid, signal.SIGKILL)

    with tempfile.TemporaryDirectory() as name:
        folder, began, said, complaint = Path(name), time.monotonic(), "", ""
        with (folder / "out").open("w") as out, (folder / "err").open("w") as err:
            child = subprocess.Popen([*prefix, *job.command], cwd=folder, stdout=out, stderr=err)
        threading.Thread(target=watch, daemon=True).start()
        try:
            if job.client:
                while child.poll() is None and not is_listening(folder / "socket"):
                    time.sleep(0.005)
                said = job.client(folder)
                result.seconds = time.monotonic() - began
                child.terminate()
            child.wait()
        except Failed as failure:
            complaint = str(failure)
        finally:
            ended.set()
            kill()
        result.seconds = result.seconds or time.monotonic() - began
        if child.wait() and result.seconds > limit:
            raise TimeoutError(f"unfinished after {limit:.0f} s")
        if child.returncode or complaint:
            raise Failed(f"status {child.returncode}. {complaint} {(folder / 'err').read_text()[-1500:]}".strip())
        answer = (folder / "out").read_text() + said + job.afterwards(folder)
        result.answer = hashlib.sha256(answer.encode()).hexdigest()
    return result


def measure_against(native: Result, job: Job, prefix: Sequence[str], limit: float, period: float = 0.02) -> Result:
    result = measure(job, prefix, limit, period)
    if result.answer != native.answer:
        raise Failed("WRONG: its answer is not the native one")
    return result


@contextlib.contextmanager
def scratch_rack(binary: Path, *options: str) -> Iterator[Rack]:
    """A rack on the calling thread's cores."""
    with tempfile.TemporaryDirectory(prefix="fatewire-tenants-") as folder:
        rack = Rack(str(binary.resolve()), Path(folder))
        try:
            rack.must("up", "--detach", "--storage", "0", *options)
            rack.heal()
            yield rack
        finally:
            rack.call("down")


def paged(rack: Rack, local_mib: float, *options: str) -> list[str]:
    return [*rack.command, "run", "--local", f"{max(1, int(local_mib))}MiB", *options, "--"]


Confine = Callable[[float], contextlib.AbstractContextManager[list[str]]]
"""Gives the prefix that keeps a command within so many MiB."""


def on_rack(rack: Rack) -> Confine:
    return lambda local_mib: contextlib.nullcontext(paged(rack, local_mib))


@contextlib.contextmanager
def in_cgroup(local_mib: float) -> Iterator[list[str]]:
    """A memory cgroup (version 1) beneath the caller's."""
    own = [line.split(":memory:")[1] for line in Path("/proc/self/cgroup").read_text().split() if ":memory:" in line]
    if not own:
        raise SystemExit("swap is measured with version 1 of the memory cgroup, which is not mounted")
    group = Path(tempfile.mkdtemp(prefix="fatewire-swap-", dir=f"/sys/fs/cgroup/memory{own[0]}"))
    try:
        (group / "memory.limit_in_bytes").write_text(f"{max(1, int(local_mib))}M")
        yield ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]
    finally:
        wait_for(lambda: not (group / "cgroup.procs").read_text())
        group.rmdir()


@contextlib.contextmanager
def swap_file(gib: int) -> Iterator[None]:
    with tempfile.NamedTemporaryFile(prefix="fatewire-swap-", dir="/var/tmp") as file:
        os.posix_fallocate(file.fileno(), 0, gib << 30)
        call(Path("/"), "mkswap", file.name)
        call(Path("/"), "swapon", file.name)
        try:
            yield
        finally:
            call(Path("/"), "swapoff", file.name)


@contextlib.contextmanager
def zswap(enabled: bool) -> Iterator[None]:
    """Changes the whole machine's settings for a while. zswap's users turn swap's read-ahead off."""
    wanted = {ZSWAP / "enabled": "Y" if enabled else "N", Path("/proc/sys/vm/page-cluster"): "0" if enabled else "3"}
    with contextlib.ExitStack() as restore:
        for setting, value in wanted.items():
            restore.callback(setting.write_text, setting.read_text())
            setting.write_text(value)
        yield
