"""What a tree of processes takes of its host, as seen from outside."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.driver import wait_for

EVICTOR = "fatewire-evict"


def read(path: str | Path) -> str:
    """It is empty for a process that has gone."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def family(pid: int) -> list[int]:
    try:
        children = " ".join(map(read, Path(f"/proc/{pid}/task").glob("*/children")))
    except OSError:
        children = ""
    return [pid, *(member for child in children.split() for member in family(int(child)))]


def mib(text: str, *labels: str) -> float:
    return sum(int(text.split(f"\n{label}:")[1].split()[0]) for label in labels if f"\n{label}:" in text) / 1024


def anonymous_mib(pid: int) -> float:
    return mib(read(f"/proc/{pid}/status"), "RssAnon")


def true_mib(group: Path) -> float:
    """All that a cgroup's processes take, but for file cache. A page that several of them share counts once.

    Reading it walks their page tables, which slows them. An evictor shares its process's address space.
    """
    pids = [pid for pid in read(group / "cgroup.procs").split() if read(f"/proc/{pid}/comm").strip() != EVICTOR]
    user = sum(mib(read(f"/proc/{pid}/smaps_rollup"), "Pss_Anon") for pid in pids)
    rings = sum(mib(read(f"/proc/{pid}/status"), "RssShmem") for pid in pids)
    return user + rings + int(read(group / "memory.kmem.usage_in_bytes")) / 2**20


def held_mib(group: Path) -> dict[str, float]:
    """What a cgroup and those beneath it are charged for: `local` is anonymous and shared memory."""
    stat = dict(line.split() for line in read(group / "memory.stat").splitlines())
    local, kernel = int(stat["total_rss"]) + int(stat["total_shmem"]), int(read(group / "memory.kmem.usage_in_bytes"))
    return {"local": local / 2**20, "kernel": kernel / 2**20}


def charged_mib(group: Path) -> float:
    return sum(held_mib(group).values())


def members(group: Path) -> list[int]:
    """The processes of a cgroup and of those beneath it."""
    return [int(pid) for folder, _, _ in os.walk(group) for pid in read(f"{folder}/cgroup.procs").split()]


@contextlib.contextmanager
def cgroup(controller: str, parent: Path | None = None) -> Iterator[Path]:
    """A cgroup (version 1) beneath `parent`, or else beneath the caller's."""
    lines = [line.split(":", 2) for line in read("/proc/self/cgroup").split()]
    own = [path for _, controllers, path in lines if controller in controllers.split(",")]
    if not own:
        raise SystemExit(f"this needs version 1 of the {controller} cgroup, which is not mounted")
    group = Path(tempfile.mkdtemp(prefix="fatewire-", dir=parent or f"/sys/fs/cgroup/{controller}{own[0]}"))
    try:
        yield group
    finally:
        wait_for(lambda: not members(group))
        group.rmdir()


def joining(group: Path) -> list[str]:
    """The prefix that starts a command in a cgroup."""
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]


@contextlib.contextmanager
def within(group: Path) -> Iterator[None]:
    """The processes that this one starts meanwhile stay in the cgroup."""
    (group / "cgroup.procs").write_text("0")
    try:
        yield
    finally:
        (group.parent / "cgroup.procs").write_text("0")


def processor_seconds(group: Path) -> float:
    return int(read(group / "cpuacct.usage")) / 1e9


def major_faults(group: Path) -> int:
    """The faults for which a cgroup's processes, and the children that they have reaped, waited for a disk."""
    stats = (read(f"/proc/{pid}/stat").rpartition(")")[2].split() for pid in read(group / "cgroup.procs").split())
    return sum(int(fields[9]) + int(fields[10]) for fields in stats if fields)
