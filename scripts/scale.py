#!/usr/bin/env python3
"""Starts a fleet of full racks on this machine, and reports what each kind of part costs.

It measures the idle fleet, maps 6 TB in every rack and touches it from end to end, kills a memory blade in every rack
at once and a controller replica, and reads everything back. It needs fatewire and fio on the path.
"""

import argparse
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
SAMPLE_SECONDS = 3
PATIENCE_SECONDS = 120


def fatewire(*args: object) -> Any:
    command = ["fatewire", "--json", *map(str, args)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


@contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.3f} s", flush=True)


def cpu_seconds(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def census() -> None:
    parts = [part for part in fatewire("status")["parts"] if part["state"] == "live"]
    before = [(cpu_seconds(part["pid"]), time.monotonic()) for part in parts]
    time.sleep(SAMPLE_SECONDS)
    kinds: dict[str, list[tuple[float, ...]]] = defaultdict(list)
    for part, (cpu, start) in zip(parts, before, strict=True):
        cores = (cpu_seconds(part["pid"]) - cpu) / (time.monotonic() - start)
        process = Path(f"/proc/{part['pid']}")
        fields = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        memory = sum(int(fields[name].split()[0]) for name in ("RssAnon", "RssShmem", "VmPTE")) / 1024
        kind = f"{part['role']} switch" if part["kind"] == "switch" else part["kind"]
        kinds[kind].append((int(fields["Threads"]), len(os.listdir(process / "fd")), memory, cores))
    print(f"  {'kind':15} {'count':>5} {'threads':>8} {'files':>8} {'MiB':>8} (each) {'cores':>6} (in all)")
    for kind, rows in sorted(kinds.items()):
        threads, files, memory, cores = (sum(column) / len(rows) for column in zip(*rows, strict=True))
        print(f"  {kind:15} {len(rows):5} {threads:8.1f} {files:8.0f} {memory:8.1f} {cores * len(rows):13.2f}")


def touch(uris: list[str], direction: str) -> None:
    """Writes, or reads and checks, one page in every stride of each export."""
    load = [f"--rw={direction}:{STRIDE_BYTES - 4096}", f"--io_size={REGION_BYTES // STRIDE_BYTES * 4096}"]
    check = ["--verify=pattern", "--verify_pattern=%o", "--verify_state_save=0", f"--do_verify={int(direction == 'read')}"]
    jobs = [word for uri in uris for word in ("--name=touch", f"--uri={uri}")]
    command = ["fio", "--ioengine=nbd", "--bs=4k", "--iodepth=32", *load, *check, *jobs]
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


def measure(racks: int) -> None:
    with timed("up"):
        shape = ["--processors", 32, "--memory", 16, "--storage", 8, "--controllers", 5]
        fatewire("up", "--detach", "--racks", racks, *shape)
    census()
    with timed("create and export 6 TB in each rack"):
        uris = []
        for rack in range(racks):
            fatewire("region", "create", "all", "--rack", rack, "--size", REGION_BYTES)
            uris += fatewire("export", "all", "--rack", rack)["uris"]
    with timed(f"write {REGION_BYTES // STRIDE_BYTES} pages in each rack"):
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--racks", type=int, default=24)
    racks = parser.parse_args().racks
    with tempfile.TemporaryDirectory(prefix="fatewire-scale-") as folder:
        os.environ["FATEWIRE_DIR"] = folder
        try:
            measure(racks)
        finally:
            fatewire("down")


if __name__ == "__main__":
    main()
