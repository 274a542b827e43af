#!/usr/bin/env python3
"""Measures how programs slow down as `fatewire fabric` adds latency, and draws the plot that the manual shows.

`slowdown` runs each job natively and then at each latency, with a share of its memory local, and checks every answer.
It puts the results into the data file, in place of earlier ones for the same jobs, and draws the plot from that file.
`accuracy` compares what the rack was told to emulate with what a client gets. Run it as root.
"""

import argparse
import json
import math
import os
import signal
import statistics
import sys
import tempfile
from pathlib import Path
from xml.sax.saxutils import escape

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Json
from tenancy import packages, systems
from tenancy.jobs import JOBS, Failed, call, prepare
from tenancy.runs import common_options, scratch_rack

DOCS = Path(__file__).resolve().parents[2] / "docs"
TITLES = {"redis": "Redis", "gcc": "g++ build", "sqlite": "SQLite", "duckdb": "DuckDB", "java": "Java", "go": "Go"}
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 440, 70, 610, 70, 380


def measure_job(name: str, args: argparse.Namespace, scratch: Path, rack: systems.Paged) -> Json:
    """The latencies take turns, so that a drift in the machine's speed touches them all alike."""
    job, native = prepare(name, scratch, args.scale), systems.System()
    first = native.run(job, period=0.02)
    cap = max(1, int(first.peak_mib * args.percent / 100))
    natives: list[float] = []
    seconds: dict[int, list[float]] = {latency: [] for latency in args.latencies}
    for _ in range(args.repeats):
        natives.append(round(native.run(job).seconds, 3))
        for latency in args.latencies:
            call(scratch, *rack.command, "fabric", f"--latency={latency}us")
            result = rack.run(job, cap)
            if result.answer != first.answer:
                raise Failed(f"WRONG: the answer of {name} at {latency} us is not the native one")
            seconds[latency].append(round(result.seconds, 3))
            print(f"... {name} +{latency} us: {result.seconds / natives[-1]:.2f}x", file=sys.stderr)
    setting = {"percent": args.percent, "scale": args.scale, "cores": len(os.sched_getaffinity(0))}
    return {**setting, "peak_mib": round(first.peak_mib), "native_seconds": natives, "seconds_by_latency_us": seconds}


def slowdowns(job: Json) -> dict[int, list[float]]:
    native = statistics.median(job["native_seconds"])
    return {int(us): [run / native for run in runs] for us, runs in job["seconds_by_latency_us"].items()}


def text(x: float, y: float, words: str, style: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {style}>{escape(words)}</text>'


def line(x1: float, y1: float, x2: float, y2: float, colour: str) -> str:
    return f'<line x1="{x1:.1f}" y1="{y1:.1f}" x2="{x2:.1f}" y2="{y2:.1f}" stroke="{colour}"/>'


def draw(jobs: Json) -> str:
    """Both axes are logarithmic. No added latency is drawn one step to the left of the least."""
    series = {name: slowdowns(job) for name, job in jobs.items()}
    latencies = sorted({us for points in series.values() for us in points})
    zero = min((us for us in latencies if us), default=1) / 2.5
    worst = max(max(runs) for points in series.values() for runs in points.values())
    ticks = [1, 1.5, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 200, 500, 1000]
    ticks = ticks[: max(2, sum(tick < worst for tick in ticks) + 1)]

    def x_of(us: int) -> float:
        return LEFT + 15 + (RIGHT - LEFT - 15) * math.log(max(us, zero) / zero) / math.log(max(*latencies, 1) / zero)

    def y_of(ratio: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * math.log(ratio) / math.log(ticks[-1])

    shares = " or ".join(sorted({f"{job['percent']}%" for job in jobs.values()}))
    runs = min(len(job["native_seconds"]) for job in jobs.values())
    spread = f"Median of {runs} runs; bars show the range." if runs > 1 else "One run for each point."
    parts = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        text(LEFT, 28, "Slowdown against fabric latency", 'font-size="18" font-weight="bold"'),
        text(LEFT, 50, f"Each program keeps {shares} of its peak memory local. {spread}", 'fill="#555"'),
        text((LEFT + RIGHT) / 2, BOTTOM + 45, "Latency added to each round trip (µs)"),
        text(-(TOP + BOTTOM) / 2, 20, "Run time over native time", 'text-anchor="middle" transform="rotate(-90)"'),
    ]
    for tick in ticks:
        parts.append(line(LEFT, y_of(tick), RIGHT, y_of(tick), "#888" if tick == 1 else "#e4e4e4"))
        parts.append(text(LEFT - 8, y_of(tick) + 4, f"{tick}×", 'text-anchor="end"'))
    for us in latencies:
        parts += [line(x_of(us), BOTTOM, x_of(us), BOTTOM + 5, "#888"), text(x_of(us), BOTTOM + 21, str(us))]

    label_y = 0.0
    ends = {name: statistics.median(points[max(points)]) for name, points in series.items()}
    for number, name in enumerate(sorted(series, key=lambda name: -ends[name])):
        colour, path = COLOURS[number % len(COLOURS)], []
        for us, ratios in sorted(series[name].items()):
            x, y = x_of(us), y_of(statistics.median(ratios))
            path.append(f"{x:.1f},{y:.1f}")
            parts.append(line(x, y_of(min(ratios)), x, y_of(max(ratios)), colour))
            parts.append(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" fill="{colour}"/>')
        parts.append(f'<polyline points="{" ".join(path)}" fill="none" stroke="{colour}" stroke-width="2"/>')
        label_y = max(y_of(ends[name]) + 4, label_y + 17)
        label = f"{TITLES.get(name, name)} {ends[name]:.1f}×"
        parts.append(text(RIGHT + 12, label_y, label, f'fill="{colour}" font-weight="bold"'))
    size = f'width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    return "\n".join([head, *parts, "</svg>\n"])


def plot(args: argparse.Namespace) -> None:
    """Draws the data file, and prints its medians."""
    jobs = json.loads(args.data.read_text())
    args.data.with_suffix(".svg").write_text(draw(jobs))
    for name, job in jobs.items():
        print(name, " ".join(f"+{us}us {statistics.median(runs):.2f}x" for us, runs in slowdowns(job).items()))


def slowdown(args: argparse.Namespace) -> None:
    """Measures jobs at each latency, and draws the plot."""
    packages.install(args.jobs)
    jobs = json.loads(args.data.read_text()) if args.data.exists() else {}
    with tempfile.TemporaryDirectory(prefix="fatewire-jobs-") as scratch:
        for name in args.jobs:
            with systems.rack("rack", args.fatewire, "default") as rack:
                assert isinstance(rack, systems.Paged)
                jobs[name] = measure_job(name, args, Path(scratch), rack)
            rows = (f" {json.dumps(name)}: {json.dumps(job)}" for name, job in jobs.items())
            args.data.write_text("{\n" + ",\n".join(rows) + "\n}\n")
    plot(args)


def accuracy(args: argparse.Namespace) -> None:
    """The latency that one request at a time gains, and the bandwidth that a deep queue gets, on each carrier."""
    for links in args.links:
        with scratch_rack(args.fatewire, "--links", links) as rack:

            def load(setting: str, depth: int) -> Json:
                rack.must("fabric", "--clear")
                rack.must("fabric", setting)
                options = ["--json", "--seconds=1", "--size=16MiB", "--clients=1", "--uniform", f"--depth={depth}"]
                report: Json = json.loads(call(Path("/"), *rack.command, "bench", "pages", *options))
                return report

            base = load("--latency=0", 1)
            print(f"{links}: with no setting, p50 {base['p50_us']:.1f} us and p99 {base['p99_us']:.1f} us")
            for latency in args.latencies:
                report = load(f"--latency={latency}us", 1)
                gains = [report[figure] - base[figure] for figure in ("p50_us", "p99_us")]
                print(f"{links}: +{latency} us adds {gains[0]:.1f} us to p50 and {gains[1]:.1f} us to p99")
            for gigabits in args.gigabits:
                # Half of the operations move a page in each direction.
                got = load(f"--bandwidth={gigabits}Gbit/s", 128)["ops_per_s"] / 2 * 4096 * 8 / 1e9
                print(f"{links}: {gigabits} Gbit/s carries {got:.3f} Gbit/s of pages each way")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    subs = {}
    for run in (slowdown, plot, accuracy):
        subs[run] = commands.add_parser(run.__name__, help=run.__doc__, parents=[common_options(0.5)])
        subs[run].set_defaults(run=run)
    for run in (slowdown, plot):
        subs[run].add_argument("--data", type=Path, default=DOCS / "latency.json", help="the plot goes beside it")
    for run, latencies in ((slowdown, [0, 5, 20, 50, 200]), (accuracy, [2, 5, 20, 100, 1000, 10_000])):
        subs[run].add_argument("--latencies", nargs="+", type=int, default=latencies, help="in microseconds")
    subs[slowdown].add_argument("--jobs", nargs="+", choices=JOBS, default=["redis", "sqlite", "gcc"])
    subs[slowdown].add_argument("--percent", type=int, default=50, help="the share of memory to keep local")
    subs[slowdown].add_argument("--repeats", type=int, default=3, help="runs at each latency")
    subs[accuracy].add_argument("--gigabits", nargs="*", type=float, default=[0.1, 1, 10])
    subs[accuracy].add_argument("--links", nargs="+", choices=["shared", "sockets"], default=["shared", "sockets"])
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    args.run(args)


if __name__ == "__main__":
    main()
