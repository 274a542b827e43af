#!/usr/bin/env python3
"""Takes the short measurements that need only a scratch rack, once each. Run it as root."""

import argparse
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Rack
from tenancy import packages, usage
from tenancy.jobs import Failed
from tenancy.runs import paged, scratch_rack

FULL_RACK = ["--processors", "32", "--memory", "16"]
REGIONS = 10_000
TIMINGS = 31
IDLE_SECONDS = 3

TOUCHER = """
import random, sys, time
page, count = random.randbytes(4096), 1 << 17
memory = bytearray(page) * count
words, written = memoryview(memory).cast("Q"), [int.from_bytes(page[:8], "little")] * count
for seconds in sys.stdin:
    end, touches = time.monotonic() + float(seconds), 0
    while time.monotonic() < end:
        index, touches = random.randrange(count), touches + 1
        assert words[512 * index] == written[index], "WRONG"
        words[512 * index] = written[index] = touches
    print(touches, flush=True)
"""

QUERY_THREADS = 4
QUERY = f"""
import duckdb
db = duckdb.connect(config={{"threads": {QUERY_THREADS}}})
db.sql("SET enable_progress_bar = false")
print(db.sql('''SELECT count(*), sum(total) FROM
                (SELECT hash(i) AS key, sum(i) AS total FROM range(30000000) AS t(i) GROUP BY key)''').fetchall())
"""


def milliseconds(rack: Rack, *words: str) -> float:
    began = time.monotonic()
    subprocess.run([*rack.command, *words], check=True, stdout=subprocess.DEVNULL)
    return (time.monotonic() - began) * 1e3


def start(args: argparse.Namespace) -> None:
    """The time of `run -- true`, and the cores that an idle rack takes."""
    with usage.cgroup("cpuacct") as parts, usage.within(parts), scratch_rack(args.fatewire, *FULL_RACK) as rack:
        time.sleep(IDLE_SECONDS)
        before = usage.processor_seconds(parts)
        time.sleep(IDLE_SECONDS)
        cores = (usage.processor_seconds(parts) - before) / IDLE_SECONDS
        took = statistics.median(milliseconds(rack, "run", "--local=64MiB", "--", "true") for _ in range(TIMINGS))
    print(f"start: {took:.1f} ms, and {cores:.2f} cores while idle")


def creates(args: argparse.Namespace) -> None:
    """The time of `region create` on an empty rack, and on one with 10,000 regions."""
    with scratch_rack(args.fatewire, *FULL_RACK) as rack, ThreadPoolExecutor(16) as pool:

        def create(number: int) -> float:
            return milliseconds(rack, "region", "create", f"region{number}", "--size=1MiB")

        first = statistics.median(map(create, range(TIMINGS)))
        list(pool.map(create, range(TIMINGS, REGIONS)))
        last = statistics.median(map(create, range(REGIONS, REGIONS + TIMINGS)))
    print(f"creates: {first:.1f} ms at first, and {last:.1f} after {REGIONS}")


def pages(args: argparse.Namespace) -> None:
    """A full rack's peak rate, with a region for each client and with one that lies on every blade."""
    with scratch_rack(args.fatewire, *FULL_RACK, "--links", args.links) as rack:
        for name, options in {"placed": [], "scattered": ["--scattered"]}.items():
            report = json.loads(rack.must("bench", "pages", "--json", "--size=2GiB", "--seconds=2", *options))
            print(f"{name}: {report['ops_per_s'] / 1e6:.2f} M a second, p99 {report['p99_us'] / 1e3:.1f} ms")


def nbd(args: argparse.Namespace) -> None:
    """A full rack's peak rate through NBD."""
    with scratch_rack(args.fatewire, *FULL_RACK) as rack:
        place = [f"FATEWIRE={rack.command[0]}", f"FATEWIRE_DIR={rack.command[-1]}"]
        subprocess.run(["env", *place, Path(__file__).with_name("bench-nbd"), "32", "1", "16", "2"], check=True)


def slow(args: argparse.Namespace) -> None:
    """A program's slowdown in the two seconds after one of its four blades turns slow, and in the next two."""

    def touches(program: subprocess.Popen[str]) -> int:
        assert program.stdout
        print(2, file=program.stdin, flush=True)
        return int(program.stdout.readline())

    for delay in "1ms", "20ms":
        with scratch_rack(args.fatewire, "--memory", "4") as rack:
            command = [*paged(rack, 128, "--name", "toucher"), sys.executable, "-c", TOUCHER]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
                usual, steps = touches(program), Path(rack.command[-1], "steps")
                steps.write_text(f"0s delay {rack.rows('tasks')['toucher']['blades'][0]} by {delay} for 5s\n")
                with subprocess.Popen([*rack.command, "inject", steps], stdout=subprocess.DEVNULL) as injection:
                    first, then = usual / touches(program), usual / touches(program)
            if injection.returncode or program.returncode:
                raise Failed(f"`inject` ended with {injection.returncode}, and the program with {program.returncode}")
        print(f"{delay} late: {first:.2f} times as slow at first, and then {then:.2f}")


def query(args: argparse.Namespace) -> None:
    """An analytic query that grows by gigabytes in a second, under `--local auto --stall 5%`."""
    packages.install(["duckdb"])

    def timed(*prefix: str) -> tuple[float, str, str]:
        began = time.monotonic()
        done = subprocess.run([*prefix, sys.executable, "-c", QUERY], check=True, capture_output=True, text=True)
        return time.monotonic() - began, done.stdout, done.stderr

    native_seconds, native_answer, _ = min(timed(), timed())
    with scratch_rack(args.fatewire) as rack:
        seconds, answer, summary = timed(*rack.command, "run", "--json", "--summary", "--local=auto", "--stall=5%", "--")
    if answer != native_answer:
        raise Failed("WRONG: its answer is not the native one")
    share = json.loads(summary.splitlines()[-1])["stall_share"]
    print(f"query: {seconds / native_seconds:.2f} times native, stalled for {share:.1%}")


def main() -> None:
    modes = {mode.__name__: mode for mode in (start, creates, pages, nbd, slow, query)}
    listing = "\n".join(f"  {name:9}{mode.__doc__}" for name, mode in modes.items())
    parser = argparse.ArgumentParser(
        description=f"{__doc__}\n\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--fatewire", default="target/release/fatewire", type=Path, help="the binary")
    parser.add_argument("--links", default="shared", choices=["shared", "sockets"], help="for `pages`")
    args = parser.parse_args()
    modes[args.mode](args)


if __name__ == "__main__":
    main()
