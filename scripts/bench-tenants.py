#!/usr/bin/env python3
"""Measures ordinary programs under `fatewire run`, on scratch racks, and checks every answer.

A native run gives the time, the answer and the peak anonymous memory. Later runs keep a share of that peak local.
Run it as root. `--swap` and `--zswap` add a swap file and change the machine's zswap settings until it ends.
"""

import argparse
import contextlib
import json
import os
import queue
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

from tenancy.jobs import JOBS, Cache, Failed, Job, call, compile_c, prepare
from tenancy.runs import (
    Confine,
    Result,
    common_options,
    in_cgroup,
    measure,
    measure_against,
    on_rack,
    paged,
    scratch_rack,
    swap_file,
    zswap,
)

SWAP_GIB = 8
SWAPS = ("swap", "zswap")
wrong_answers: list[str] = []


def binaries(args: argparse.Namespace) -> dict[str, Path]:
    return {"fatewire": args.fatewire} | ({"other": args.other} if args.other else {})


def systems(args: argparse.Namespace) -> Iterator[tuple[str, Confine]]:
    """Sets up each system in turn."""
    for name, binary in binaries(args).items():
        with scratch_rack(binary) as rack:
            yield name, on_rack(rack)
    for name in filter(vars(args).get, SWAPS):
        with swap_file(SWAP_GIB), zswap(name == "zswap"):
            yield name, in_cgroup


def attempt(system: str, run: Callable[[], Result]) -> Result | str:
    """Swap may have its program killed, and anyone may be too slow. Any other failure fails the benchmark."""
    try:
        return run()
    except TimeoutError as late:
        return str(late)
    except Failed as failure:
        if system in SWAPS and "WRONG: its" not in str(failure):
            return "killed"
        wrong_answers.append(f"{system}: {failure}")
        return "FAILED"


@dataclass
class Lane:
    """Cores that run one job at a time, with a rack of their own for each binary."""

    cores: list[int]
    confine: dict[str, Confine]


def slowdown(args: argparse.Namespace, scratch: Path) -> None:
    """Time over native time, for each job, share and system."""
    cores, idle = sorted(os.sched_getaffinity(0)), queue.SimpleQueue[Lane]()
    names = [*binaries(args), *filter(vars(args).get, SWAPS)]
    jobs: dict[str, Job] = {}
    natives: dict[str, Result] = {}
    cells: dict[tuple[str, str, int], Result | str] = {}

    @contextlib.contextmanager
    def a_lane() -> Iterator[Lane]:
        lane = idle.get()
        os.sched_setaffinity(0, lane.cores)
        try:
            yield lane
        finally:
            idle.put(lane)

    def run_natively(name: str) -> None:
        with a_lane():
            jobs[name] = prepare(name, scratch, args.scale)
            # The first run also reads the program from the disk.
            natives[name] = min((measure(jobs[name]) for _ in range(2)), key=lambda result: result.seconds)

    def run_cell(system: str, cell: tuple[int, str]) -> None:
        percent, name = cell
        native = natives[name]
        with a_lane() as lane, lane.confine[system](native.peak_mib * percent / 100) as prefix:
            limit = max(args.limit * native.seconds, 10)
            result = cells[system, name, percent] = attempt(
                system, partial(measure_against, native, jobs[name], prefix, limit)
            )
        print(f"{name} at {percent}% on {system}: {describe(system, native, result)}", file=sys.stderr)

    def run_swaps() -> None:
        # Runs on plain swap take turns, so that each has the whole disk.
        for system, each in (("swap", map), ("zswap", pool.map)):
            if system in names:
                with swap_file(SWAP_GIB), zswap(system == "zswap"):
                    list(each(partial(run_cell, system), product(args.peer_percents or args.percents, args.jobs)))

    with contextlib.ExitStack() as stack:
        width = len(cores) // args.lanes
        for first in range(0, width * args.lanes, width):
            os.sched_setaffinity(0, cores[first : first + width])
            racks = {name: on_rack(stack.enter_context(scratch_rack(path))) for name, path in binaries(args).items()}
            idle.put(Lane(cores[first : first + width], racks | dict.fromkeys(SWAPS, in_cgroup)))
        os.sched_setaffinity(0, cores)
        pool = ThreadPoolExecutor(args.lanes + 1)
        stack.callback(pool.shutdown, cancel_futures=True)
        list(pool.map(run_natively, args.jobs))
        work = [pool.submit(run_swaps)]
        for system in binaries(args):
            percents = (system == "other" and args.peer_percents) or args.percents
            work += [pool.submit(run_cell, system, cell) for cell in product(sorted(percents), args.jobs)]
        for item in work:
            item.result()

    print(f"| Job, on {width} cores | Local | {' | '.join(names)} |\n|{' --- |' * (len(names) + 2)}")
    for name, percent in product(args.jobs, args.percents):
        native = natives[name]
        row = [describe(system, native, cells.get((system, name, percent), "")) for system in names]
        print(f"| {name}: {native.seconds:.1f} s, {native.peak_mib:.0f} MiB | {percent}% | {' | '.join(row)} |")
    for percent in args.percents:
        row = []
        for system in names:
            results = [(cells.get((system, name, percent)), natives[name]) for name in args.jobs]
            ratios = [result.seconds / native.seconds for result, native in results if isinstance(result, Result)]
            row.append(f"{statistics.geometric_mean(ratios):.2f} of {len(ratios)}" if ratios else "")
        print(f"| Geometric mean of those that finished | {percent}% | {' | '.join(row)} |")


def describe(system: str, native: Result, result: Result | str) -> str:
    if isinstance(result, str):
        return result
    memory = "" if system in SWAPS else f" ({result.peak_mib:.0f} MiB local, {result.first_mib:.0f} in the pager)"
    return f"{result.seconds / native.seconds:.2f}{memory}"


def crowd(args: argparse.Namespace, scratch: Path) -> None:
    """Many tenants at once, each against its own time in a native crowd."""
    with ThreadPoolExecutor(args.tenants) as pool:
        jobs = dict(zip(args.jobs, pool.map(lambda name: prepare(name, scratch, args.scale), args.jobs), strict=True))
        names = [args.jobs[index % len(args.jobs)] for index in range(args.tenants)]
        # Sampling a crowd often would slow it, so the peaks come from runs of their own.
        alone = dict(zip(jobs, pool.map(measure, jobs.values()), strict=True))

        def together(system: str, confine: Confine, percent: int, limit: float) -> tuple[list[Result | str], float]:
            def one(name: str) -> Result | str:
                with confine(alone[name].peak_mib * percent / 100) as prefix:
                    return attempt(system, partial(measure_against, alone[name], jobs[name], prefix, limit, 0.5))

            began = time.monotonic()
            return list(pool.map(one, names)), time.monotonic() - began

        natives, total = together("native", lambda _: contextlib.nullcontext([]), 100, 900)
        print(f"{args.tenants} tenants take {total:.1f} s natively", flush=True)
        for system, confine in systems(args):
            for percent in args.percents:
                results, seconds = together(system, confine, percent, args.limit * total)
                ratios: dict[str, list[float]] = {name: [] for name in jobs}
                for name, native, result in zip(names, natives, results, strict=True):
                    if isinstance(native, Result) and isinstance(result, Result):
                        ratios[name].append(result.seconds / native.seconds)
                every = [ratio for some in ratios.values() for ratio in some]
                print(f"{system} at {percent}%: {seconds / total:.2f} in all; {len(every)} finished", end="")
                print(f", geometric mean {statistics.geometric_mean(every):.2f}" if every else "")
                for name, some in ratios.items():
                    print(f"  {name}:", *(f"{ratio:.2f}" for ratio in sorted(some)), flush=True)


def cache(args: argparse.Namespace, scratch: Path) -> None:
    """A cache's latency at a fixed offered load, counted from when each request was due."""
    server = Cache(args.server, scratch, args.scale)

    def run(label: str, prefix: list[str]) -> Result:
        def client(folder: Path) -> str:
            call(folder, *server.load)
            print(label, call(folder, *server.load, args.rate * args.seconds, args.rate), end="", flush=True)
            return ""

        return measure(Job(server.command, client), prefix, 60 + args.limit * args.seconds)

    native = run("native:", [])
    print(f"{args.server} has {native.peak_mib:.0f} MiB, and is offered {args.rate} requests a second")
    for system, confine in systems(args):
        for percent in args.percents:
            label = f"{system} at {percent}%:"
            with confine(native.peak_mib * percent / 100) as prefix:
                if isinstance(result := attempt(system, partial(run, label, prefix)), str):
                    print(label, result)


def costs(args: argparse.Namespace, scratch: Path) -> None:
    """One fault on an idle and on a busy rack, the pager's own memory, traced calls, and starting a task."""
    fault_time, call_time = compile_c(scratch, "fault_time"), compile_c(scratch, "call_time")
    mib = int(512 * args.scale)
    print("native calls, us:", call(scratch, call_time), end="")
    for system, binary in binaries(args).items():
        with scratch_rack(binary, "--processors", str(args.processors), "--memory", str(args.memory)) as rack:
            print(f"{system} calls, us:", call(scratch, *paged(rack, 256), call_time), end="")
            starts = sorted(measure(Job(["true"]), paged(rack, 64)).seconds * 1e3 for _ in range(31))
            print(f"{system} `run -- true`: median {starts[15]:.1f} ms, {starts[0]:.1f} to {starts[-1]:.1f}")
            for size in (mib // 8, mib * 2):
                pager = measure(Job([fault_time, str(size), "2000"]), paged(rack, size / 4)).first_mib
                print(f"{system} pager with its cache, for {size} MiB with a quarter local: {pager:.1f} MiB")
            faults = [*paged(rack, mib / 4), fault_time, mib, 10_000]
            print(f"{system} fault, idle rack:", call(scratch, *faults), end="", flush=True)
            options = ["--json", "--rate", str(args.rate), "--seconds", str(args.seconds), "--size", f"{4 * mib}MiB"]
            with subprocess.Popen(
                [*rack.command, "bench", "pages", *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
            ) as load:
                assert load.stderr
                next((line for line in load.stderr if line.startswith("measuring")), None)
                during = call(scratch, *faults)
                outlasted = "" if load.poll() is None else " (THE LOAD ENDED FIRST: raise --seconds)"
                offered = json.loads(load.communicate()[0])
            print(f"{system} fault, at {offered['ops_per_s']} operations a second{outlasted}:", during, end="")
            if load.returncode:
                wrong_answers.append(f"{system}: the load ended with {offered}")


def main() -> None:
    rivals = argparse.ArgumentParser(add_help=False, parents=[common_options()])
    rivals.add_argument("--other", type=Path, help="another Fatewire binary to measure")
    peers = argparse.ArgumentParser(add_help=False, parents=[rivals])
    peers.add_argument("--swap", action="store_true", help="also measure a swap file behind a memory cgroup")
    peers.add_argument("--zswap", action="store_true", help="the same with zswap, whose pool the limit leaves out")
    peers.add_argument("--limit", type=float, default=15, help="give up at this many times the native time")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(
        run: Callable[[argparse.Namespace, Path], None], percents: list[int], jobs: list[str]
    ) -> argparse.ArgumentParser:
        sub = commands.add_parser(run.__name__, help=run.__doc__, parents=[peers if percents else rivals])
        sub.set_defaults(run=run)
        if percents:
            sub.add_argument("--percents", nargs="+", type=int, default=percents, help="shares to keep local")
        if jobs:
            sub.add_argument("--jobs", nargs="+", choices=JOBS, default=jobs)
        return sub

    sub = command(slowdown, [100, 75, 50, 25], [name for name in JOBS if name != "redis-bgsave"])
    sub.add_argument("--lanes", type=int, default=1, help="split the cores, and run this many jobs side by side")
    sub.add_argument("--peer-percents", nargs="+", type=int, help="fewer shares for --other, --swap and --zswap")
    sub = command(crowd, [50, 25], ["redis", "memcached", "duckdb", "java", "go", "sqlite", "python", "sort"])
    sub.add_argument("--tenants", type=int, default=32)
    sub = command(cache, [100, 75, 50, 25], [])
    sub.add_argument("--server", choices=["redis", "memcached"], default="redis")
    sub.add_argument("--rate", type=int, default=10_000, help="requests a second")
    sub.add_argument("--seconds", type=int, default=4)
    sub = command(costs, [], [])
    sub.add_argument("--rate", type=int, default=2_000_000, help="the busy rack's page operations a second")
    sub.add_argument("--seconds", type=int, default=10, help="how long the rack is busy")
    sub.add_argument("--processors", type=int, default=32)
    sub.add_argument("--memory", type=int, default=16)

    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fatewire-jobs-") as scratch:
        args.run(args, Path(scratch))
    sys.exit("\n".join(wrong_answers) or None)


if __name__ == "__main__":
    main()
