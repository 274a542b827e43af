#!/usr/bin/env python3
"""Starts full racks on this machine, and reports what each kind of part costs. It needs fatewire and fio on the path.

`fleet` measures many idle racks, maps 6 TB in each and touches it from end to end, kills a memory blade in every rack
at once and a controller replica, and reads everything back.

`rack` maps 6 TB in one rack, touches it from end to end, fills a share of it, adds 10,000 working tasks, and reads
everything back. It gives the memory that each step costs.
"""

import argparse
import ctypes
import json
import os
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REGION_BYTES = 6 * 10**12
STRIDE_BYTES = 1 << 30
STRIDES = REGION_BYTES // STRIDE_BYTES
SAMPLE_SECONDS = 3
PATIENCE_SECONDS = 120
PAGE_BYTES = 4096
MIB = 1 << 20
COPIES = 2
FULL_RACK = ["--processors", 32, "--memory", 16, "--storage", 8, "--controllers", 5]
# Each task takes several descriptors.
TASKS_PER_PROCESS = 1000
TASK_PAGES = 16


def fatewire(*args: object) -> Any:
    command = ["fatewire", "--json", *map(str, args)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


@contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.3f} s", flush=True)


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)) == 0
    return time.clock_gettime(clock.value)


def sizes(pid: int) -> dict[str, int]:
    """The sizes in a process's status, in bytes."""
    lines = (line.split() for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return {words[0].rstrip(":"): int(words[1]) * 1024 for words in lines if words[-1] == "kB"}


def memory(pid: int, borrows: bool) -> int:
    """What a process holds for itself, with its page tables. One that `borrows` also maps the blades' memory."""
    mappings = Path(f"/proc/{pid}/smaps").read_text().split("/memfd:fatewire-frames")[1:] if borrows else []
    borrowed = sum(int(text.split("Rss:")[1].split()[0]) * 1024 for text in mappings)
    return sum(size for name, size in sizes(pid).items() if name in ("RssAnon", "RssShmem", "VmPTE")) - borrowed


def kind_of(part: Any) -> str:
    return f"{part['role']} switch" if part["kind"] == "switch" else str(part["kind"])


def census() -> dict[str, int]:
    """Prints what each kind of part uses, and returns the memory of all parts of each kind."""
    parts = [part for part in fatewire("status")["parts"] if part["state"] == "live"]
    before = [(cpu_seconds(part["pid"]), time.monotonic()) for part in parts]
    time.sleep(SAMPLE_SECONDS)
    kinds: dict[str, list[tuple[float, ...]]] = defaultdict(list)
    for part, (cpu, start) in zip(parts, before, strict=True):
        cores = (cpu_seconds(part["pid"]) - cpu) / (time.monotonic() - start)
        process = Path(f"/proc/{part['pid']}")
        threads, files = (len(os.listdir(process / folder)) for folder in ("task", "fd"))
        kinds[kind_of(part)].append((threads, files, memory(part["pid"], part["kind"] == "switch"), cores))
    print(f"  {'kind':15} {'count':>5} {'threads':>8} {'files':>8} {'MiB':>8} (each) {'cores':>6} (in all)")
    for kind, rows in sorted(kinds.items()):
        sums, count = [sum(column) for column in zip(*rows, strict=True)], len(rows)
        each = f"{sums[0] / count:8.1f} {sums[1] / count:8.0f} {sums[2] / count / MIB:8.1f}"
        print(f"  {kind:15} {count:5} {each} {sums[3]:13.2f}")
    return {kind: int(sum(row[2] for row in rows)) for kind, rows in kinds.items()}


def touch(uris: list[str], direction: str, run: int = PAGE_BYTES, offset: int = 0) -> None:
    """Writes, or reads and checks, `run` bytes at `offset` in every stride of each export."""
    zones = ["--zonemode=strided", f"--zonesize={run}", f"--zonerange={STRIDE_BYTES}", f"--offset={offset}"]
    load = [f"--rw={direction}", f"--bs={min(run, MIB // 4)}", f"--io_size={STRIDES * run}", *zones]
    check = ["--verify=pattern", "--verify_pattern=%o", "--verify_state_save=0", f"--do_verify={int(direction == 'read')}"]
    jobs = [word for uri in uris for word in ("--name=touch", f"--uri={uri}")]
    command = ["fio", "--ioengine=nbd", "--iodepth=32", *load, *check, *jobs]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def kill_and_heal() -> None:
    status = fatewire("status")
    victims = {region["blades"][0] for region in status["regions"]} | {"ctl0"}
    for part in status["parts"]:
        if part["name"] in victims:
            os.kill(part["pid"], signal.SIGKILL)
    deadline = time.monotonic() + PATIENCE_SECONDS
    while any(region["state"] != "healthy" or victims & set(region["blades"]) for region in status["regions"]):
        assert time.monotonic() < deadline, "the racks did not heal"
        status = fatewire("status")
    others = [part["name"] for part in status["parts"] if part["epoch"] > 1 or part["state"] == "dead"]
    assert set(others) <= victims, f"parts died that nobody killed: {set(others) - victims}"


def fleet(racks: int) -> None:
    with timed("up"):
        fatewire("up", "--detach", "--racks", racks, *FULL_RACK)
    census()
    with timed("create and export 6 TB in each rack"):
        uris = []
        for rack in range(racks):
            fatewire("region", "create", "all", "--rack", rack, "--size", REGION_BYTES)
            uris += fatewire("export", "all", "--rack", rack)["uris"]
    with timed(f"write {STRIDES} pages in each rack"):
        touch(uris, "write")
    census()
    with timed("status"):
        fatewire("status")
    with timed("kill a blade in each rack and a controller replica, until all is mirrored again"):
        kill_and_heal()
    with timed("read back and check"):
        touch(uris, "read")
    with timed("down and up again"):
        fatewire("down")
        fatewire("up", "--detach")


def per(what: str, count: int, before: dict[str, int], after: dict[str, int]) -> None:
    costs = (f"{kind} {(after[kind] - before[kind]) / count:.0f}" for kind in sorted(after))
    print(f"  bytes for each of {count} {what}, over all parts of a kind: {', '.join(costs)}")


@contextmanager
def working(tasks: int) -> Iterator[None]:
    """Keeps that many tasks, each with a private region, checking a page a second."""
    loads = []
    for first in range(0, tasks, TASKS_PER_PROCESS):
        count = min(TASKS_PER_PROCESS, tasks - first)
        options = ["--clients", count, "--rate", count, "--depth", TASK_PAGES]
        options += ["--size", count * TASK_PAGES * PAGE_BYTES]
        command = ["fatewire", "bench", "pages", "--seconds", PATIENCE_SECONDS * 10, *options]
        loads.append(subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
    try:
        for load in loads:
            assert load.stderr and (line := load.stderr.readline()).startswith(b"measuring"), line
        yield
    finally:
        for load in loads:
            load.terminate()
        complaints = [load.communicate()[1] for load in loads]
    assert all(load.returncode == 0 for load in loads), complaints


def rack(fill: int, tasks: int) -> None:
    with timed("up"):
        fatewire("up", "--detach", *FULL_RACK)
    idle = census()
    with timed("create and export 6 TB"):
        fatewire("region", "create", "all", "--size", REGION_BYTES)
        uris = fatewire("export", "all")["uris"]
    mapped = census()
    per("extents", len(fatewire("status")["regions"][0]["extents"]), idle, mapped)
    with timed("write a page in every GiB"):
        touch(uris, "write")
    sparse = census()
    per("lone pages", STRIDES, mapped, sparse)

    run = max(1, fill // STRIDES // (MIB // 4)) * (MIB // 4)
    with timed(f"write {run / MIB} MiB more in every GiB, {STRIDES * run / 2**30:.1f} GiB in all"):
        touch(uris, "write", run, PAGE_BYTES)
    filled = census()
    per("pages", STRIDES * run // PAGE_BYTES, sparse, filled)
    held = COPIES * STRIDES * (run + PAGE_BYTES)
    print(f"  memory blades hold {held / 2**30:.1f} GiB of pages, and use {filled['memory'] / held - 1:.2%} more")

    with working(tasks):
        with timed(f"status of {tasks} working tasks"):
            status = fatewire("status")
        assert sum(task["state"] == "running" for task in status["tasks"]) > tasks
        per("tasks", tasks, filled, census())
    for part in status["parts"]:
        if part["kind"] == "switch":
            print(f"  the {kind_of(part)} took at most {sizes(part['pid'])['VmHWM'] / MIB:.0f} MiB")
    with timed("read back and check"):
        touch(uris, "read")
        touch(uris, "read", run, PAGE_BYTES)
    deaths = [part["name"] for part in fatewire("status")["parts"] if part["epoch"] > 1 or part["state"] != "live"]
    assert not deaths, f"parts died that nobody killed: {deaths}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", nargs="?", choices=["fleet", "rack"], default="fleet")
    parser.add_argument("--racks", type=int, default=24, help="the size of the fleet")
    parser.add_argument("--fill", type=int, default=16, help="the GiB to write in the rack, which takes twice as much")
    parser.add_argument("--tasks", type=int, default=10_000, help="the tasks in the rack, each of which is a thread")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="fatewire-scale-") as folder:
        os.environ["FATEWIRE_DIR"] = folder
        try:
            if args.what == "fleet":
                fleet(args.racks)
            else:
                rack(args.fill << 30, args.tasks)
        finally:
            fatewire("down")


if __name__ == "__main__":
    main()
