#!/usr/bin/env python3
"""Measures the page path with the tasks, the switch and each memory blade on a host of their own.

The hosts are network namespaces, each on its own cores. It needs root and six cores, and the binaries take turns.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import namespaces
from harness.namespaces import Host, Hosts, inside, on_cores, run

SECONDS = 1.5
PAGES = ["pages", "--size=192MiB"]
TWO_DEEP = [*PAGES, "--clients=2"]
MANY_DEEP = ["pages", "--size=48MiB", "--uniform", "--clients=48"]
LONE = ["paging", "--threads=1", "--batch=0"]

Figures = dict[str, float]


def hosts(pipelines: int, blade_cores: int | None) -> dict[str, Host]:
    """The switch gets a core for each pipeline, each blade by default half as many, and the tasks the rest."""
    cores = sorted(os.sched_getaffinity(0))
    half = blade_cores or (pipelines + 1) // 2
    switch, mema, memb = (tuple(cores.pop() for _ in range(count)) for count in (pipelines, half, half))
    return {
        "proc": Host("processors = 1", cores=tuple(cores)),
        "switch": Host("switches = 1", "ctl0", switch),
        "mema": Host("memory = 1", cores=mema),
        "memb": Host("memory = 1", cores=memb),
    }


def busy_seconds() -> float:
    """For how long this process's cores have been working."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names)
    return sum(int(ticks) for row in rows for ticks in row[1:4] + row[6:8]) / os.sysconf("SC_CLK_TCK")


class Bench:
    """The cases, on one rack."""

    def __init__(self, rack: Hosts, mtu: int, program: Path, compress: bool) -> None:
        self.rack, self.program, self.cores = rack, program, list(rack.hosts["proc"].cores)
        self.page_options = ["--compressible"] * compress
        if compress:
            (rack.folder / "fate.toml").write_text("[class.mirrored]\ncompress = true")
            rack.ask("fate", "apply", str(rack.folder / "fate.toml"))
        for host in rack.hosts:
            run(inside(rack.hub, "ip", "link", "set", f"to-{host}", "mtu", str(mtu)))
            run(inside(host, "ip", "link", "set", "wire", "mtu", str(mtu)))

    def command(self, cores: list[int], *words: str) -> list[str]:
        return inside("proc", *on_cores(cores), self.rack.binary, f"--dir={self.rack.folder / 'proc'}", *words)

    def load(self, *words: str, cores: list[int] | None = None) -> Figures:
        options = self.page_options if words[0] == "pages" else []
        argv = self.command(cores or self.cores, "bench", *words, *options, "--json", f"--seconds={SECONDS * 1000:.0f}ms")
        report: dict[str, Any] = json.loads(subprocess.run(argv, capture_output=True, check=True).stdout)
        assert report["wrong"] == report["errors"] == 0, report
        rate = report.get("ops_per_s") or report["reads_per_s"]
        return {"k/s": rate / 1000, "p50 µs": report["p50_us"], "p99 µs": report["p99_us"]}

    def touch(self, cores: list[int], touches: int, threads: int) -> Figures:
        """The program's figures, and the processor time that all hosts spent meanwhile."""
        argv = self.command(cores, "run", "--local=24MiB", "--", str(self.program), "96", str(touches), str(threads))
        before = busy_seconds()
        subprocess.run(argv, cwd=self.program.parent, capture_output=True, check=True)
        return {**json.loads((self.program.parent / "figures").read_text()), "busy": busy_seconds() - before}

    def one_miss(self) -> Figures:
        filling, report = self.touch(self.cores, 1, 1), self.touch(self.cores, 20_000, 1)
        cost = (report["busy"] - filling["busy"]) / report["misses"] * 1e6
        return {"mean µs": report["mean_us"], "p99 µs": report["p99_us"], "processor µs": cost}

    def misses(self, cores: list[int], touches: int) -> Figures:
        report = self.touch(cores, touches, 4)
        return {"mean µs": report["mean_us"], "p99 µs": report["p99_us"]}

    def beside_bulk(self, measure: Callable[[list[int]], Figures], load: list[str] = TWO_DEEP) -> Figures:
        """Measures on all but two of the tasks' cores, while `load` runs on those."""
        argv = self.command(self.cores[:2], "bench", *load, "--json", "--seconds=1h")
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bulk:
            assert bulk.stderr
            bulk.stderr.readline()
            try:
                figures = measure(self.cores[2:])
            finally:
                bulk.terminate()
            return {**figures, "bulk k/s": json.loads(bulk.communicate()[0])["ops_per_s"] / 1000}

    def lone_reader(self, cores: list[int], size: str = "16MiB") -> Figures:
        return self.load(*LONE, f"--size={size}", "--think=200", cores=cores)

    def on_full_link(self, host: str) -> Figures:
        """A lone reader that shares a relay with many deep clients, while `host` can send only 400 Mbit/s."""
        tc = inside(host, "tc", "-batch", "-")
        run(tc, "qdisc add dev wire root tbf rate 400mbit burst 128kb latency 5ms")
        try:
            return self.beside_bulk(lambda on: self.lone_reader(on, "8KiB"), MANY_DEEP)
        finally:
            run(tc, "qdisc delete dev wire root")

    def cases(self) -> Iterator[tuple[str, Callable[[], Figures]]]:
        yield "lone read", lambda: self.load(*LONE, "--size=16MiB", "--think=0")
        yield "deep", lambda: self.load(*PAGES, f"--clients={len(self.cores) - 1}")
        yield "peak", lambda: self.load("pages", "--size=1GiB", f"--clients={2 * len(self.rack.hosts['switch'].cores)}")
        yield "thin", lambda: self.load(*PAGES, "--clients=96", "--depth=1")
        yield "nbd", lambda: self.load(*PAGES, "--nbd", "--clients=2")
        yield "one miss", self.one_miss
        yield "program", lambda: self.misses(self.cores, 8000)
        yield "reader beside bulk", lambda: self.beside_bulk(self.lone_reader)
        yield "full link from tasks", lambda: self.on_full_link("proc")
        yield "full link from switch", lambda: self.on_full_link("switch")
        yield "program beside bulk", lambda: self.beside_bulk(lambda on: self.misses(on, 1500))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--only", default="", help="a pattern for the names of the cases")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pipelines", type=int, default=1)
    parser.add_argument("--blade-cores", type=int)
    parser.add_argument("--compress", action="store_true", help="the class has `compress`, and the clients' pages shrink")
    parser.add_argument("--mtu", type=int, default=1500)
    args = parser.parse_args()
    results: dict[tuple[str, int], list[Figures]] = {}
    shape = hosts(args.pipelines, args.blade_cores)
    with contextlib.ExitStack() as stack:
        program = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "miss_time"
        run(["cc", "-O2", "-pthread", str(Path(__file__).parents[1] / "tenancy/programs/miss_time.c"), "-o", str(program)])
        for index, binary in list(enumerate(args.binaries)) * args.repeats:
            with namespaces.started(os.path.abspath(binary), shape, "proc", None, args.pipelines) as rack:
                for case, measure in Bench(rack, args.mtu, program, args.compress).cases():
                    if re.search(args.only, case):
                        results.setdefault((case, index), []).append(measure())
    for (case, index), runs in sorted(results.items()):
        columns = {unit: [figures[unit] for figures in runs] for unit in runs[0]}
        shown = [f"{statistics.median(it):.0f} ({min(it):.0f}-{max(it):.0f}) {unit}" for unit, it in columns.items()]
        print(f"{case:21} {args.binaries[index]:28} {', '.join(shown)}")


if __name__ == "__main__":
    main()
