#!/usr/bin/env python3
"""Measures the rack's share of a miss, and its peak rates, on scratch racks. Prints one line for each run.

Several builds take turns. `rack_us` is the processor time of all of the rack's parts for each read, or for each
operation in the rows that have no count of reads. The carrier `tls` joins network namespaces, and needs root.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import namespaces
from harness.driver import Rack

ROWS = {
    "lone": "paging --threads 1 --batch 0 --size 64MiB",
    "paging-1": "paging --threads 1",
    "paging-4": "paging --threads 4",
    "paging-4x2": "paging --threads 4 --lanes 2",
    "paging-8": "paging --threads 8",
    "paging-8x2": "paging --threads 8 --lanes 2",
    "crowd": "paging --tasks 16 --threads 2 --size 32MiB",
    "placed": "pages --clients 16 --size 1GiB",
    "scattered": "pages --clients 16 --size 1GiB --scattered",
    "nbd": "pages --clients 16 --size 1GiB --nbd --depth 16",
}
WARM_UP_SECONDS = 0.4
HOSTS = {
    "tenant": namespaces.Host("processors = 4", "ctl0"),
    "switch": namespaces.Host("switches = 2"),
    "blades": namespaces.Host("memory = 4"),
}


@contextlib.contextmanager
def rack(binary: str, carrier: str) -> Iterator[tuple[list[str], Path]]:
    """The start of a command for a new rack, and the folder that each of its parts names in its own command."""
    if carrier == "tls":
        with namespaces.started(binary, HOSTS, "tenant", None) as hosts:
            yield hosts.command("tenant"), hosts.folder
        return
    with tempfile.TemporaryDirectory(prefix="fatewire-") as folder:
        local = Rack(binary, folder)
        local.must("up", "--detach", "--links", carrier)
        try:
            yield local.command, Path(folder)
        finally:
            local.must("down")


def parts(folder: Path) -> list[Path]:
    """The processes of a rack's parts, as folders in /proc."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_bytes().split(b"\0")
            if b"part" in words and any(bytes(folder) in word for word in words):
                found.append(process)
    return found


def busy_seconds(processes: list[Path]) -> float:
    times = [(process / "stat").read_text().rpartition(")")[2].split()[11:13] for process in processes]
    return sum(int(user) + int(system) for user, system in times) / os.sysconf("SC_CLK_TCK")


def measure(command: list[str], processes: list[Path], row: str, seconds: float) -> dict[str, float]:
    argv = [*command, "--json", "bench", *ROWS[row].split(), "--seconds", f"{round(seconds * 1000)}ms"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        announcement = bench.stderr.readline()
        time.sleep(WARM_UP_SECONDS)
        began, before = time.monotonic(), busy_seconds(processes)
        time.sleep(seconds * 0.7)
        ended, after = time.monotonic(), busy_seconds(processes)
        output, errors = bench.communicate()
    if bench.returncode:
        raise SystemExit(f"{row} failed: {announcement}{errors}{output}")
    report = json.loads(output)
    cores, rate = (after - before) / (ended - began), report.get("reads_per_s") or report["ops_per_s"]
    wanted = ("_per_s", "mean_us", "p50_us", "p99_us")
    figures = {name: value for name, value in report.items() if name.endswith(wanted)}
    return figures | {"rack_cores": cores, "rack_us": cores * 1e6 / rate}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", help="builds of fatewire")
    parser.add_argument("--carriers", default="shared,sockets,tls")
    parser.add_argument("--rows", default="lone,paging-1,paging-4", help=f"any of {', '.join(ROWS)}")
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--rounds", type=int, default=1)
    args = parser.parse_args()
    for carrier in args.carriers.split(",") * args.rounds:
        for binary in args.binaries:
            with rack(binary, carrier) as (command, folder):
                processes = parts(folder)
                for row in args.rows.split(","):
                    figures = measure(command, processes, row, args.seconds)
                    text = " ".join(f"{name}={round(value, 1)}" for name, value in figures.items())
                    print(f"{carrier:7} {row:10} {binary} {text}", flush=True)


if __name__ == "__main__":
    main()
