#!/usr/bin/env python3
"""Measures ordinary programs under `fatewire run`, on scratch racks, and checks every answer.

A native run gives the time, the answer and the peak anonymous memory. Later runs keep a share of that peak local.
The systems take turns, and each figure is a median. Progress goes to stderr, and the result comes last, on stdout.
A run that passes its limit, or that meets SIGINT or SIGTERM, says on stderr what its threads were doing.
Run it as root, since it installs what the jobs need. `--swap`, `--zswap` and `--zram` change the machine's swap.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tenancy import packages, systems
from tenancy.crowd import Crowd, PacedCache, Round, Tenant, memory_figures, record
from tenancy.dram import weigh_native, weigh_paged
from tenancy.fresh import FRESH
from tenancy.jobs import JOBS, PROGRAMS, Cache, Failed, Job, ask_redis, call, compile_c, read_dump
from tenancy.others import OTHERS
from tenancy.runs import Result, check_answer, common_options, interrupted, measure, paged, scratch_rack
from tenancy.systems import System

GROUPS = {
    "five": ["go", "memcached", "java", "redis", "gcc"],
    "others": list(OTHERS),
    "fresh": list(FRESH),
    # Unlike `others`, these keep their memory to the end, so that a pool is really short.
    "steady": ["redis-long", "java-long", "clang", "duckdb-long"],
    "dense": ["memcached-long", "go-long", "gcc", "polars-long"],
}
NATIVE = System()
FAULTS_MIN = 1000
wrong_answers: list[str] = []


@dataclass
class Cell:
    """One job's runs under one cap on one system."""

    native: Result
    cap_mib: int
    results: list[Result] = field(default_factory=list)
    mishaps: list[str] = field(default_factory=list)

    def median(self, figure: Callable[[Result], float]) -> float:
        return statistics.median(map(figure, self.results))

    def spread(self, figure: Callable[[Result], float], digits: int = 2) -> str:
        values = sorted(map(figure, self.results))
        ends = f"[{values[0]:.{digits}f}-{values[-1]:.{digits}f}]" if len(values) > 1 else ""
        return f"{self.median(figure):.{digits}f}{ends}"

    def slowdown(self, result: Result) -> float:
        return result.seconds / self.native.seconds

    def cost(self, count: Callable[[Result], float]) -> float:
        """The microseconds of processor time beyond the native run's, for each of something."""
        return (
            self.median(lambda run: (run.processor_seconds - self.native.processor_seconds) / max(count(run), 1)) * 1e6
        )

    def describe(self, how: Callable[["Cell"], str]) -> str:
        return " ".join([how(self), *self.mishaps] if self.results else self.mishaps)


def time_and_faults(cell: Cell) -> str:
    """Only some systems count their faults, and fewer time them."""
    effort = cell.median(lambda run: run.processor_seconds / cell.native.processor_seconds)
    text, faults = f"{cell.spread(cell.slowdown)}x cpu {effort:.1f}x", cell.median(lambda run: run.faults)
    if faults >= FAULTS_MIN:
        text += f" {faults / 1e3:.0f}k"
        if wait := cell.median(lambda run: run.stall_seconds / max(run.faults, 1)):
            text += f"({cell.median(lambda run: run.remote_faults) / 1e3:.0f}k) {wait * 1e6:.0f}us"
        text += f" {cell.cost(lambda run: run.faults):.0f}cpu-us"
    return text


TIME_AND_FAULTS = "slowdown, processor time over all processes, faults(remote), the wait and processor time for each"


def binaries(args: argparse.Namespace) -> dict[str, Path]:
    return {"new": args.fatewire} | ({"old": args.other} if args.other else {})


def each_rival(
    args: argparse.Namespace, pool: systems.Pool | None = None, folder: Path | None = None
) -> Iterator[contextlib.AbstractContextManager[System]]:
    """Only the new binary gets the pool."""
    for links in args.links:
        for name, binary in binaries(args).items():
            its_pool = pool if name == "new" else None
            label = ("pool" if its_pool else name) + ("" if links == "default" else f"/{links}")
            yield systems.rack(label, binary, links, its_pool, folder)
    yield from (systems.swap(name, args.swap_gib) for name in ("swap", "zswap", "zram") if vars(args)[name])


@contextlib.contextmanager
def rivals(args: argparse.Namespace) -> Iterator[list[System]]:
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(system) for system in each_rival(args)]


def prepare(name: str, args: argparse.Namespace, scratch: Path) -> Job:
    (scratch / name).mkdir()
    return (JOBS | OTHERS | FRESH)[name](scratch / name, args.scale)


def attempt(system: System, native: Result, run: Callable[[], Result]) -> Result | str:
    """Swap may have its program killed, and anyone may be too slow. Any other failure fails the benchmark."""
    try:
        result = run()
        check_answer(native, result)
    except TimeoutError as report:
        print(f"... {system.name}: {report}", file=sys.stderr)
        return "unfinished"
    except Failed as failure:
        if system.may_kill and "WRONG: its" not in str(failure):
            return "killed"
        wrong_answers.append(f"{system.name}: {failure}")
        print("...", wrong_answers[-1], file=sys.stderr)
        return "FAILED"
    return result


def cap_mib(native: Result, percent: int) -> int:
    return max(1, int(native.peak_mib * percent / 100))


def typical(natives: list[Result]) -> Result:
    """The median of each figure. The slowest run is left out, since the first reads the program from the disk."""
    if len({run.answer for run in natives}) > 1:
        raise Failed("the job's native answers differ")
    runs = sorted(natives, key=lambda run: run.seconds)[:-1]
    return replace(
        natives[0],
        seconds=statistics.median(run.seconds for run in runs),
        processor_seconds=statistics.median(run.processor_seconds for run in runs),
        figures={name: statistics.median(run.figures[name] for run in runs) for name in runs[0].figures},
    )


Table = dict[tuple[str, int], dict[str, Cell]]
"""The cells of each job and share, by system."""


def compare(args: argparse.Namespace, jobs: dict[str, Job], how: Callable[[Cell], str], weigh: bool = False) -> Table:
    table: Table = {}
    with rivals(args) as everyone:
        for name, job in jobs.items():
            natives = [NATIVE.run(job, period=0.02)]
            limit = max(args.limit * natives[0].seconds, 10)
            for _ in range(args.repeats):
                natives.append(NATIVE.run(job))
                for percent, system in ((percent, system) for percent in args.percents for system in everyone):
                    cap = cap_mib(natives[0], percent)
                    cell = table.setdefault((name, percent), {}).setdefault(system.name, Cell(natives[0], cap))
                    with system.ready():
                        before = system.shared_seconds()
                        run = partial(system.run, job, cap, limit, 0.02 if weigh else 0.2, weigh)
                        if isinstance(result := attempt(system, natives[0], run), str):
                            cell.mishaps.append(result)
                        else:
                            result.processor_seconds += system.shared_seconds() - before
                            cell.results.append(result)
                    cell.native = typical(natives)
                    print(f"... {name} {percent}% {system.name} {cell.describe(how)}", file=sys.stderr)
            for percent in args.percents:
                for cell in table[name, percent].values():
                    cell.native = typical(natives)
    return table


def show(table: Table, legend: str, how: Callable[[Cell], str], native: Callable[[Result], str] | None = None) -> None:
    print(legend)
    for (name, percent), cells in table.items():
        first = next(iter(cells.values())).native
        basis = native(first) if native else f"{first.seconds:.1f}s {first.peak_mib:.0f}M"
        row = " | ".join(f"{system} {cell.describe(how)}" for system, cell in cells.items())
        print(f"{name} {percent}% ({basis}): {row}")


def slowdown(args: argparse.Namespace, scratch: Path) -> None:
    """Time over native time, with the number of faults and the wait and the processor time for each."""
    table = compare(args, {name: prepare(name, args, scratch) for name in args.jobs}, time_and_faults)
    show(table, TIME_AND_FAULTS, time_and_faults)
    for percent in args.percents if len(args.jobs) > 1 else []:
        means = []
        for system in table[args.jobs[0], percent]:
            cells = [table[name, percent][system] for name in args.jobs]
            if ratios := [cell.median(cell.slowdown) for cell in cells if cell.results]:
                share = "" if len(ratios) == len(cells) else f" (only {len(ratios)} finished)"
                means.append(f"{system} {statistics.geometric_mean(ratios):.2f}x{share}")
        print(f"geometric mean {percent}%:", " | ".join(means))


def large(args: argparse.Namespace, scratch: Path) -> None:
    """The slowdown of a tenant of over 16 GiB. It needs about 50 GiB of memory for each rack."""
    show(compare(args, {"large": prepare("large", args, scratch)}, time_and_faults), TIME_AND_FAULTS, time_and_faults)


def configure(args: argparse.Namespace, scratch: Path) -> None:
    """`./configure && make` with nothing remote."""
    table = compare(args, {"configure": prepare("configure", args, scratch)}, time_and_faults)
    show(table, "slowdown", time_and_faults)


def memory(args: argparse.Namespace, scratch: Path) -> None:
    """The most that a task takes of its host, with the pager and the kernel's share, over its cap."""

    def how(cell: Cell) -> str:
        peak = max(run.peak_mib for run in cell.results)
        return f"{peak:.0f}M/{cell.cap_mib}M={peak / cell.cap_mib:.2f}x"

    jobs = {name: prepare(name, args, scratch) for name in args.jobs}
    show(compare(args, jobs, how, weigh=True), "the highest peak over the cap", how)


def dram(args: argparse.Namespace, scratch: Path) -> None:
    """Redis's memory on its host and on the blades, over native: with a quarter local, and after all is local again."""
    server = Cache("redis", scratch, args.scale, args.values)
    native = weigh_native(server, args.rate, args.seconds)
    whole = native.figures["local"]
    for system, binary in binaries(args).items():
        run = weigh_paged(server, args.rate, args.seconds, binary, whole)
        if run.answer != native.answer:
            wrong_answers.append(f"{system}: WRONG: its digest is not the native one")
        for when, suffix in {"a quarter local": "", "all local again": "_later"}.items():
            local, remote = run.figures[f"local{suffix}"], run.figures[f"remote{suffix}"]
            print(f"{system}, {when}: ({local:.0f}M + {remote:.0f}M) / {whole:.0f}M = {(local + remote) / whole:.2f}x")


def figures(*names: str) -> Callable[[Cell], str]:
    def one(cell: Cell, name: str) -> str:
        return cell.spread(lambda run: run.figures[name], 0)

    return lambda cell: " ".join(one(cell, name) for name in names)


def miss(args: argparse.Namespace, scratch: Path) -> None:
    """One miss as a thread sees it, while three others miss too."""

    def how(cell: Cell) -> str:
        cost = cell.cost(lambda run: run.figures["misses"])
        return f"{figures('mean_us', 'p50_us', 'p99_us')(cell)} {cost:.0f}cpu-us {cell.spread(cell.slowdown)}x"

    threads = 4
    sizes = [int(512 * args.scale), int(100_000 * args.scale), threads, args.cold]
    job = Job([compile_c(scratch, "miss_time", PROGRAMS), *map(str, sizes)])
    show(
        compare(args, {"miss": job}, how),
        "us for a miss: mean p50 p99, processor time over all processes; slowdown",
        how,
    )


def cache(args: argparse.Namespace, scratch: Path) -> None:
    """A cache's latency at a fixed offered load, counted from when each request was due."""

    def job(name: str) -> Job:
        server = Cache(name, scratch, args.scale)

        def client(folder: Path) -> str:
            call(folder, *server.load)
            (folder / "figures").write_text(call(folder, *server.load, args.rate * args.seconds, args.rate))
            return ""

        return Job(server.command, client)

    how = figures("p50_us", "p99_us")
    table = compare(args, {name: job(name) for name in args.jobs}, how)
    legend = f"us at {args.rate} requests a second: p50 p99"
    show(table, legend, how, lambda run: f"native {run.figures['p50_us']:.0f} {run.figures['p99_us']:.0f}")


def bgsave(args: argparse.Namespace, scratch: Path) -> None:
    """The time of Redis's BGSAVE under a fixed offered load, and the server's p99 before it and during it."""
    server = Cache("redis", scratch, args.scale)

    def client(folder: Path) -> str:
        call(folder, *server.load)
        command = list(map(str, [*server.load, args.rate * 900, args.rate]))
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
            try:
                time.sleep(args.seconds)
                load.send_signal(signal.SIGUSR1)
                began = time.monotonic()
                ask_redis(folder, "bgsave")
                while load.poll() is None and not (folder / "dump.rdb").exists():
                    time.sleep(0.005)
                took = time.monotonic() - began
            finally:
                load.send_signal(signal.SIGUSR1)
            lines, complaint = load.communicate()
        if load.returncode:
            raise Failed(f"the load ended with {load.returncode}: {complaint}")
        before, during = (json.loads(line)["p99_us"] for line in lines.splitlines())
        (folder / "figures").write_text(json.dumps({"seconds": took, "before": before, "during": during}))
        return ""

    def how(cell: Cell) -> str:
        ratio = cell.spread(lambda run: run.figures["seconds"] / cell.native.figures["seconds"])
        return f"{ratio}x {figures('before', 'during')(cell)}"

    # The requests race with the fork, so the values that it saved differ from run to run.
    job = Job(server.command, client, lambda folder: read_dump(folder, "dbsize"), home="/dev/shm")
    legend = f"the save's slowdown, and the p99 in us before it and during it, at {args.rate} requests a second"
    native = "native {seconds:.2f}s {before:.0f} {during:.0f}"
    show(compare(args, {"bgsave": job}, how), legend, how, lambda run: native.format(**run.figures))


def crowd(args: argparse.Namespace, scratch: Path) -> None:
    """Many tenants at once, each against its own time in a native crowd. Every run has a new rack."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: args.cores])
    with ThreadPoolExecutor(len(args.jobs)) as threads:
        jobs = list(threads.map(lambda name: prepare(name, args, scratch), args.jobs))
        # Sampling a crowd often would slow it, so the peaks come from runs of their own.
        kinds = list(map(Tenant, args.jobs, jobs, threads.map(lambda job: NATIVE.run(job, period=0.02), jobs)))
    tenants = [kinds[index % len(kinds)] for index in range(args.tenants or len(cores[: args.cores]))]
    paced = PacedCache(scratch, args.scale) if args.paced else None
    paced_mib = cap_mib(NATIVE.run(paced.server.job(), period=0.02), args.paced) if paced else 0
    host = Crowd(tenants, attempt, args.loop, args.account, set(cores[args.cores :] or cores), paced)

    def play(label: str, system: System, caps: list[int], limit: float) -> Round:
        played = host.play(system, caps, limit, paced_mib)
        ends = ", ".join(
            " ".join([kind, *(f"{its[0].seconds:.1f}" for its in played.runs[index :: len(kinds)] if its)])
            for index, kind in enumerate(args.jobs)
        )
        print(f"... {label}, seconds: {ends}", *played.mishaps, file=sys.stderr)
        if args.record:
            record(args.record, label, played)
        return played

    natives = [play("native", NATIVE, [0] * len(tenants), 900)]
    rounds: dict[tuple[str, int], list[Round]] = {}
    for _ in range(args.repeats):
        natives.append(play("native", NATIVE, [0] * len(tenants), 900))
        if any(it.mishaps for it in natives):
            raise Failed("a native run failed")
        for percent in args.percents:
            caps = [cap_mib(tenant.alone, percent) for tenant in tenants]
            budget = sum(caps) + paced_mib
            for rival in each_rival(args, systems.Pool(budget, args.floor) if args.pool else None, args.dir):
                with rival as system:
                    time.sleep(max(0, args.begin_at - time.time()))
                    label = f"{system.name} {percent}%"
                    played = play(label, system, caps, args.limit * max(natives[-1].seconds()))
                rounds.setdefault((label, budget), []).append(played)
    print(f"{len(tenants)} tenants, {'looping' if args.loop else 'once'}", *[f"floors of {args.floor}%"] * args.pool)
    if args.account:
        print(f"native, percent:\n{host.show_account(natives[-1])}")
    for (label, budget), its in rounds.items():
        if args.account:
            print(f"{label}, percent:\n{host.show_account(its[-1])}")
        rows = [memory_figures(it) if it.mishaps else host.figures(it, natives) for it in its]
        names = dict.fromkeys(name for row in sorted(rows, key=len, reverse=True) for name in row)
        cells = [f"{name}={','.join(number(row[name]) for row in rows if name in row)}" for name in names]
        mishaps = Counter(mishap for it in its for mishap in it.mishaps)
        print(f"{label}:", *cells, f"budget_MiB={budget}", *(f"({count} {what})" for what, count in mishaps.items()))


def number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.2f}"


def time_of(folder: Path, *command: str) -> float:
    began = time.monotonic()
    call(folder, *command)
    return time.monotonic() - began


def costs(args: argparse.Namespace, scratch: Path) -> None:
    """One fault on an idle and on a busy rack, the pager's own memory, traced calls, and starting a task."""
    fault_time, call_time = compile_c(scratch, "fault_time"), compile_c(scratch, "call_time")
    mib = int(512 * args.scale)
    print("native calls, us:", call(scratch, call_time), end="")
    for system, binary in binaries(args).items():
        with scratch_rack(binary, "--processors", str(args.processors), "--memory", str(args.memory)) as rack:
            print(f"{system} calls, us:", call(scratch, *paged(rack, 256), call_time), end="")
            starts = sorted(time_of(scratch, *paged(rack, 64), "true") * 1e3 for _ in range(31))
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


def interrupt(number: int, _: object) -> None:
    """`timeout` sends its signal twice, and the second must not cut the clean-up short."""
    is_first = not interrupted
    interrupted.append(number)
    if is_first:
        raise KeyboardInterrupt


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(
        run: Callable[[argparse.Namespace, Path], None], percents: list[int], jobs: list[str], scale: float = 0.5
    ) -> argparse.ArgumentParser:
        sub = commands.add_parser(run.__name__, help=run.__doc__, parents=[common_options(scale)])
        sub.set_defaults(run=run, jobs=jobs, links=[])
        sub.add_argument("--other", type=Path, help="an older Fatewire binary to measure in turn")
        sub.add_argument("--install", action="store_true", help="only install what this needs")
        if percents:
            sub.add_argument("--percents", nargs="+", type=int, default=percents, help="shares to keep local")
            sub.add_argument("--repeats", type=int, default=1, help="runs of each system")
            sub.add_argument("--links", nargs="+", choices=systems.LINKS, default=["default"], help="a rack for each")
            sub.add_argument("--swap", action="store_true", help="also measure a swap file behind a memory cgroup")
            sub.add_argument(
                "--zswap", action="store_true", help="the same with zswap, whose pool the limit leaves out"
            )
            sub.add_argument("--zram", action="store_true", help="the same on zram, whose size the limit leaves out")
            sub.add_argument("--swap-gib", type=int, default=20 if run is large else 8, help="the swap file's size")
            sub.add_argument("--limit", type=float, default=30, help="give up at this many times the native time")
        if run in (slowdown, memory, crowd):
            sub.add_argument("--jobs", nargs="+", choices=[*GROUPS, *JOBS, *OTHERS, *FRESH], default=jobs)
        return sub

    command(slowdown, [25], ["five"])
    command(memory, [25], ["five"])
    sub = command(dram, [], ["redis"], 2)
    sub.add_argument("--values", default="records", choices=["records", "50", "100"], help="JSON, or the random percent")
    sub.add_argument("--rate", type=int, default=2000, help="requests a second")
    sub.add_argument("--seconds", type=int, default=60, help="how long the load lasts, and the wait after it")
    sub = command(miss, [25], [])
    sub.add_argument("--cold", type=int, default=0, help="use pages that compress, and let them cool for these seconds")
    command(large, [25], ["memcached"])
    command(configure, [2000], ["configure"])
    sub = command(crowd, [50], ["redis", "memcached", "duckdb", "java", "go", "sqlite", "python", "sort"], 0.25)
    sub.add_argument("--tenants", type=int, help="by default, one for each core")
    sub.add_argument("--cores", type=int, help="use only the first cores, and sample from the others")
    sub.add_argument("--pool", action="store_true", help="share the sum of the caps as one pool; --other keeps its caps")
    sub.add_argument("--floor", type=int, default=40, help="the percent of its cap that a pooled tenant is sure of")
    sub.add_argument("--loop", action="store_true", help="start each tenant again until all have ended once")
    sub.add_argument("--paced", type=int, metavar="PERCENT", help="add a cache under a fixed load, sure of this share")
    sub.add_argument("--account", action="store_true", help="say where the time goes, which takes most of a core")
    sub.add_argument("--record", type=Path, metavar="FILE", help="append every run and sample, as lines of JSON")
    sub.add_argument("--dir", type=Path, help="use the rack that runs in this cluster folder")
    sub.add_argument("--begin-at", type=float, default=0, help="the Unix time at which several hosts' crowds begin")
    sub = command(cache, [50], ["redis"])
    sub.add_argument("--jobs", nargs="+", choices=["redis", "memcached"], default=["redis"])
    sub.add_argument("--rate", type=int, default=10_000, help="requests a second")
    sub.add_argument("--seconds", type=int, default=4)
    sub = command(bgsave, [110, 50], ["redis"])
    sub.add_argument("--rate", type=int, default=10_000, help="requests a second")
    sub.add_argument("--seconds", type=int, default=2, help="how long the load runs before the save")
    sub = command(costs, [], [], 1)
    sub.add_argument("--rate", type=int, default=2_000_000, help="the busy rack's page operations a second")
    sub.add_argument("--seconds", type=int, default=10, help="how long the rack is busy")
    sub.add_argument("--processors", type=int, default=32)
    sub.add_argument("--memory", type=int, default=16)

    args = parser.parse_args()
    args.jobs = [job for name in args.jobs for job in GROUPS.get(name, [name])]
    paced = ["memcached"] if vars(args).get("paced") else []
    packages.install([name.split("-")[0] for name in args.jobs] + args.links + paced)
    if args.install:
        return
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, interrupt)
    with tempfile.TemporaryDirectory(prefix="fatewire-jobs-") as scratch:
        args.run(args, Path(scratch))
    sys.exit("\n".join(wrong_answers) or None)


if __name__ == "__main__":
    main()
