#!/usr/bin/env python3
"""Repeats the figures of docs/performance.md: runs the named benchmarks, and prints each figure's median and range.

A name is a group, such as `host`, or one benchmark, such as `host/others`. With no name it runs all but the group
`swap`, which turns a swap file on for the whole machine. `--list` shows each one's command. Run it as root, on an idle
machine with 32 cores and 128 GiB, after `scripts/test` has installed its programs. `local/calls` needs the gate.
It exits non-zero if a figure is missing or a benchmark failed, as each does on a wrong answer.
"""

import argparse
import os
import re
import shlex
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass
class Benchmark:
    command: str
    """A script in testing/, with `{}` for the binary, unless it takes that from FATEWIRE."""
    rows: dict[str, str]
    """A pattern for each row of its output. `{name}` stands for a figure."""
    cores: int | None = None

    def argv(self, binary: Path, is_other: bool = False) -> list[str]:
        """The other binary keeps fixed caps, since the pool is measured against those."""
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: self.cores]))
        script, *words = (word.format(binary) for word in shlex.split(self.command) if not (is_other and word == "--pool"))
        setting = [] if "{}" in self.command else ["env", f"FATEWIRE={binary}"]
        return [*setting, *(["taskset", "-c", cores] if self.cores else []), f"testing/{script}", *words]

    def figures(self, row: str, output: str) -> dict[str, float]:
        found = re.search(re.sub(r"\{(\w+)\}", r"(?P<\1>[0-9.]+)", self.rows[row]), output, re.MULTILINE)
        return {name: float(text) for name, text in found.groupdict().items()} if found else {}


def tenants(words: str, rows: dict[str, str], cores: int | None = None) -> Benchmark:
    return Benchmark(f"bench/bench-tenants.py {words} --fatewire {{}}", rows, cores)


def basics(words: str, rows: dict[str, str]) -> Benchmark:
    return Benchmark(f"bench/bench-basics.py {words} --fatewire {{}}", rows)


def faults(words: str, rows: dict[str, str], cores: int | None = None) -> Benchmark:
    return Benchmark(f"bench/bench-faults.py {words} --repeats 1 --binary {{}}", rows, cores)


def slowdowns(words: str, lines: dict[str, str], figures: str, swap: bool) -> Benchmark:
    """Swap has rows of its own, which stay empty if it had a program killed or left one unfinished."""
    rows = {row: f"^{line} {figures}" for row, line in lines.items()}
    if swap:
        rows |= {f"swap {row}": rf"^{line} .* \| swap {{x}}x cpu {{cpu_x}}x" for row, line in lines.items()}
    return tenants(f"{words} --swap" if swap else words, rows)


def crowd(words: str, *percents: int, swap: bool = False) -> Benchmark:
    """Swap and zram have rows of their own, which stay empty if they had a program killed or left one unfinished."""
    names = ["x", "worst_kind_x", "worst_x", "p99_ms", "native_s", "cpu_x", "faults_k", "cpu_us"]
    names += ["paced_p99_ms"] * ("--paced" in words) + ["local_mean_MiB", "local_peak_MiB"]

    def row(system: str, percent: int, *more: str) -> str:
        return rf"^{system}\S* {percent}%:" + "".join(f".*? {it}={{{it}}}" for it in [*names, *more, "budget_MiB"])

    rows = {f"{percent}%": row("(?:new|pool)", percent) for percent in percents}
    for percent in percents if swap else []:
        rows |= {f"swap {percent}%": row("swap", percent), f"zram {percent}%": row("zram", percent, "zram_peak_MiB")}
    shares = " ".join(map(str, percents))
    return tenants(f"crowd {words} --cores 16 --percents {shares}{' --swap --zram' * swap}", rows)


def alone(jobs: list[str], *percents: int, swap: bool = False, scale: float = 0.25) -> Benchmark:
    words = f"slowdown --jobs {' '.join(jobs)} --percents {' '.join(map(str, percents))} --scale {scale}"
    lines = [f"{job} {percent}%" for percent in percents for job in jobs]
    return slowdowns(words, each(lines, "CASE"), ".*: new {x}x cpu {cpu_x}x", swap)


def hosts(cases: dict[str, str], words: str = "", cores: int | None = 8) -> Benchmark:
    command = f"bench/bench-hosts.py {{}} --repeats 1 --only '^({'|'.join(cases)})$' {words}"
    return Benchmark(command, {case: rf"^{case} +\S+ +{figures}" for case, figures in cases.items()}, cores)


def each(cases: list[str], pattern: str) -> dict[str, str]:
    return {case: pattern.replace("CASE", re.escape(case)) for case in cases}


def takeover(words: str) -> Benchmark:
    return Benchmark(f"hosts/check-takeovers.py --only '^silent$' {words} --binary {{}}", {"": "silent +stall +{ms} ms"}, 8)


def heap(gib: int, *steps: str) -> Benchmark:
    stall, crash = '"call_s": {call_s}, "stall_s": {stall_s}', '"declared_s": {declared_s}'
    rows = {step: f'"{step}", "pager_mib": {{pager_MiB}}.*{crash if step == "crash" else stall}' for step in steps}
    return Benchmark(f"bench/bench-large-heap.py --gib {gib} --steps {' '.join(steps)}", rows)


def moves(words: str, criu_alone: bool) -> Benchmark:
    gaps = r"gaps \[{first_ms}, {second_ms}, {third_ms}\]"
    rows = {"": f"MiB: {gaps}"} | ({"CRIU alone": f"alone: {gaps}"} if criu_alone else {})
    return Benchmark(f"bench/bench-moves.py {words} --moves 3 --alone {3 * criu_alone}", rows)


OTHERS = ["varnish", "tarantool", "gobuild", "datafusion"]
FRESH = "--jobs fresh --scale 0.1 --limit 60"
RATE = r"{k} \S+ k/s, {p50_us} \S+ p50 µs, {p99_us}"
RATES = {"deep": RATE, "thin": RATE, "nbd": RATE}
MISS = r"{mean_us} \S+ mean µs, {p99_us} \S+ p99 µs, {cpu_us}"
PAGES = each(["placed", "scattered"], "^CASE: {M} M a second, p99 {p99_ms}")
STALLS = ["no fault", "blade killed", "switch killed", "switch silent", "switch+leader silent"]
NOTICE = r"^last notice, CASE, ms since: declared {declared_ms}/\S+ killed {killed_ms}"
REBUILD = {"": r"^rebuild, killed: GiB/s {GiB_s}/\S+ p99 ms {p99_ms}/\S+ ratio {p99_x}"}

BENCHMARKS = {
    "host/others": crowd("--jobs others", 50),
    "host/fresh": crowd(FRESH, 50),
    "host/default": crowd("", 50, 75),
    "host/others-loop": crowd("--jobs others --loop", 50),
    "pool/others": crowd("--jobs others --pool", 50),
    "pool/others-loop": crowd("--jobs others --pool --loop", 50),
    "pool/steady": crowd("--jobs steady --pool", 50),
    "pool/dense": crowd("--jobs dense --pool", 50),
    "pool/cache": crowd("--jobs others --pool --loop --paced 75", 50),
    "pool/fresh": crowd(f"{FRESH} --pool", 50),
    "pool/fresh-loop": crowd(f"{FRESH} --pool --loop", 50),
    "pool/fresh-quarter": crowd(f"{FRESH} --pool", 25),
    "pool/fresh-hosts": crowd(f"{FRESH} --pool --links tls", 50),
    "swap/others": crowd("--jobs others", 50, swap=True),
    "swap/fresh": crowd(FRESH, 50, swap=True),
    "swap/default": crowd("", 50, 75, swap=True),
    "swap/alone": alone(OTHERS, 25, 75, swap=True),
    "alone/others": alone(OTHERS, 25, 75),
    "alone/fresh": alone(["haproxy", "erlang", "ocaml", "chdb"], 25, scale=0.1),
    "alone/builds": alone(["clang", "rustc"], 25),
    "alone/large": tenants("large", {"": r"\({native_s}s {MiB}M\): new {x}x"}),
    "alone/miss": tenants("miss", {"": "^miss .*: new {mean_us} {p50_us} {p99_us} {cpu_us}cpu-us"}),
    "alone/pgbench": Benchmark(
        "bench/bench-postgres.py --seconds 3 --fatewire {}",
        each(["50%", "25%"], r"^CASE: .*\({reads_x} times .*\({tpcb_x} times"),
    ),
    "alone/auto": basics("query", {"": "^query: {x} times native, stalled for {stalled_percent}%"}),
    "local/calls": Benchmark(
        "bench/bench-calls.py --jobs git grep short server --repeats 1 --fatewire {}",
        each(["git", "grep", "short", "server"], r"^CASE +\S+ \S+ +{x} \S+ +{traced_x}"),
    ),
    "local/start": basics("start", {"": "^start: {true_ms} ms, and {idle_cores} cores"}),
    "local/container": Benchmark(
        "bench/bench-containers.py --jobs true --fatewire {}", each(["runc", "fatewire"], "^true +CASE +{ms}")
    ),
    "dram/cache": tenants("dram", each(["a quarter local", "all local again"], "^new, CASE: .* = {x}x")),
    "dram/cap": tenants("memory --jobs go memcached redis", each(["go", "memcached", "redis"], "^CASE 25% .*={x}x")),
    "dram/disk": Benchmark(
        "bench/bench-disk-memory.py --mib 2048",
        each(["memory", "disk"], '"CASE", "slowdown": {x}, "dram_at_once": {at_once_x}, "dram_at_rest": {at_rest_x}, "rebuild_gib_s": {GiB_s}'),
    ),
    "pages/shared": basics("pages --links shared", PAGES),
    "pages/sockets": basics("pages --links sockets", PAGES),
    "pages/nbd": basics("nbd", {"": '"ops_per_s":{ops}'}),
    "hosts/1500": hosts(RATES | {"one miss": MISS}),
    "hosts/9000": hosts(RATES, "--mtu 9000"),
    "hosts/rack": hosts({"peak": RATE}, "--pipelines 10", None),
    "hosts/rack-compressed": hosts({"peak": RATE}, "--pipelines 10 --compress", None),
    "hosts/others": tenants(
        "slowdown --jobs others --percents 25 --scale 0.25 --links tls", each(OTHERS, "^CASE 25% .*: new/tls {x}x")
    ),
    "disk/volumes": Benchmark(
        "bench/bench-volumes {} 2",
        each(["flushed_64", "flushed_1"], '"CASE":."per_s":{per_s}')
        | {"bulk": '"sequential_write_mib_s":{write_MiB_s},"sequential_read_mib_s":{read_MiB_s}'},
    ),
    "disk/mounts": Benchmark(
        "bench/bench-mounts.py --binary {}",
        each(["bulk writes", "reads, 32 deep", "fsync, 16 writers"], r"^CASE\D*{host} +{mount} +{share}"),
    ),
    "faults/stalls": faults(
        "stalls --size 2GiB",
        each(STALLS, "^CASE, ms: longest {ms}") | {"blade silent": r"^blade silent, ms: longest {ms}/\S+ read {read_ms}"},
    ),
    "faults/cache": faults(
        "cache --size 2GiB --only 'no fault|(blade|switch) killed'",
        each(STALLS[:3], r"^cache, CASE, ms: p99 {p99_ms}/\S+ longest {max_ms}"),
    ),
    "faults/slow": basics("slow", each(["1ms", "20ms"], "^CASE late: {first_x} times as slow at first, and then {x}")),
    "links/cuts": Benchmark(
        "bench/bench-links.py {} --runs 1 --cases cut-300 cut-600",
        each(["cut-300", "cut-600"], r" CASE: status 0, .* dead \[\].*'longest_stall_ms': {ms}"),
        8,
    ),
    "links/takeover": takeover(""),
    "links/takeover-busy": takeover("--rate 20000"),
    "heaps/8": heap(8, "fork", "discard", "crash"),
    "heaps/100": heap(100, "discard", "crash"),
    "moves/2": moves("--mib 2048", criu_alone=True),
    "moves/32": moves("--mib 32768 --value-bytes 64000", criu_alone=False),
    "notices/3000": faults("notices", each(["library", "programs"], NOTICE)),
    "notices/10000": faults("notices --tasks 10000 --only library", each(["library"], NOTICE), 28),
    "notices/five-cores": faults("notices --tasks 10000 --only library", each(["library"], NOTICE), 5),
    "rebuild/light": faults("rebuild --only killed --size 24GiB --rate 100000", REBUILD),
    "rebuild/full": faults("rebuild --only killed --size 24GiB", REBUILD),
    "rebuild/hosts": Benchmark(
        "bench/bench-rebuilds.py {} --mib 2048 --sources 1 4 8 --repeats 1",
        each(["1", "4", "8"], r"sources=CASE \S+ GiB/s={GiB_s} p99_us={p99_us}"),
    ),
    "size/pool": Benchmark(
        "bench/bench-pool.py crowd", each(["asleep", "left"], "CASE: [0-9]+ arbiters take {core_percent}%")
    ),
    "size/programs": Benchmark(
        "audit/check-crowd.py idle wake --programs 1800 --size 4 --fatewire {}",
        {"idle": "^idle: {cores} cores in all; {threads} threads", "wake": "^wake: together they take {x} times"},
    ),
    "size/creates": basics("creates", {"": "^creates: {first_ms} ms at first, and {last_ms}"}),
}


def run(command: list[str], limit: int, log: Path) -> tuple[int, str]:
    """A benchmark that passes the limit is interrupted, so that it stops its racks."""
    argv = ["timeout", "--foreground", "--signal=INT", "--kill-after=30", str(limit), *command]
    with log.open("w") as file:
        status = subprocess.run(argv, cwd=ROOT, stdout=file, stderr=file, check=False).returncode
    return status, log.read_text(errors="replace")


def spread(values: list[float]) -> str:
    ends = f"({min(values):.7g}-{max(values):.7g})" if len(values) > 1 else ""
    return f"{statistics.median(values):.7g}{ends}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--fatewire", type=Path, default=Path("target/release/fatewire"), help="the binary")
    parser.add_argument("--other", type=Path, help="a second binary, which takes turns with it, under fixed caps")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--limit", type=int, default=900, help="the seconds that one run may take")
    parser.add_argument("--logs", type=Path, default=ROOT / "target/figures", help="the folder for each run's output")
    parser.add_argument("--list", action="store_true", help="only print the commands")
    args = parser.parse_args()
    groups = {name: name.split("/")[0] for name in BENCHMARKS}
    if unknown := set(args.names) - {*groups, *groups.values()}:
        parser.error(f"there is no benchmark {min(unknown)}; choose among {', '.join(groups)}")
    wanted = args.names or [name for name in groups if groups[name] != "swap"]
    chosen = {name: BENCHMARKS[name] for word in wanted for name in groups if word in (name, groups[name])}
    if args.list:
        print(*(f"{name:20}{shlex.join(it.argv(args.fatewire))}" for name, it in chosen.items()), sep="\n")
        return
    binaries = {"": args.fatewire} | ({" (other)": args.other} if args.other else {})
    if missing := [binary for binary in binaries.values() if not binary.is_file()]:
        parser.error(f"there is no binary {missing[0]}")

    args.logs.mkdir(parents=True, exist_ok=True)
    has_failed = False
    for name, benchmark in chosen.items():
        table: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        for turn, (label, binary) in enumerate(list(binaries.items()) * args.repeats):
            began, log = time.monotonic(), args.logs / f"{name.replace('/', '-')}.{turn}"
            status, output = run(benchmark.argv(binary.resolve(), bool(label)), args.limit, log)
            print(f"... {name}{label} took {time.monotonic() - began:.0f} s", file=sys.stderr)
            rows = {row: benchmark.figures(row, output) for row in benchmark.rows}
            for row, figures in rows.items():
                for figure, value in figures.items():
                    table[label, row][figure].append(value)
            if status or not all(rows.values()):
                has_failed = True
                print(f"{name}{label}: {'FAILED' if status else 'INCOMPLETE'}, see {log}")
        for label in binaries:
            cells = ([row, *(f"{it}={spread(runs)}" for it, runs in table[label, row].items())] for row in benchmark.rows)
            print(f"{name}{label}:", "; ".join(" ".join(words).strip() for words in cells), flush=True)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
