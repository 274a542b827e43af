#!/usr/bin/env python3
"""Measures what `fatewire run` costs a program that has nothing remote, through the gate and traced.

The systems take turns, and every answer is compared with the native one. A job's time leaves out the start and end of its task.
It prints medians, with the worst run in brackets: the slowdown of each job, the microseconds of single calls, and the time of
`run -- true`. Run it as root. It needs cc and git.
"""

import argparse
import contextlib
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tenancy.jobs import PROGRAMS, Failed, Job, call, compile_c
from tenancy.runs import Result, common_options, measure, paged, scratch_rack

GIT = """cp -r /usr/include/linux .; git init -q; git add linux; git -c user.name=a -c user.email=a commit -qm a
for word in ioctl struct define union; do git status -s linux; git grep -c $word HEAD; git log -p --format=; done | cksum"""
GREP = "for word in ioctl struct define union; do grep -rc $word /usr/include; done | cksum"
SHORT = "for number in $(seq 300); do basename $(expr $number + 1); done | cksum"
TIMED = 'began=$(date +%s%N); {}; echo "{{\\"seconds\\": $(($(date +%s%N) - began))e-9}}" > figures'


def all_jobs(inputs: Path, cap_mib: int) -> dict[str, Job]:
    calls = compile_c(inputs, "calls", PROGRAMS)
    scripts = {"git": GIT, "grep": GREP, "short": SHORT}
    return {
        **{name: Job(["sh", "-ec", TIMED.format(script)], home="/dev/shm") for name, script in scripts.items()},
        "server": Job([calls, "serve"], lambda folder: call(folder, calls, "connect", 10_000)),
        "small": Job([calls, "times", "1"]),
        "paged": Job([calls, "times", str(cap_mib)]),
    }


def figures_of(name: str, result: Result) -> dict[str, float]:
    if name in ("small", "paged"):
        return {f"{name} {what}, us": value for what, value in result.figures.items()}
    return {name: result.figures.get("seconds", result.seconds)}


def time_true(prefix: list[str]) -> float:
    began = time.monotonic()
    for _ in range(10):
        call(Path("/"), *prefix, "true")
    return (time.monotonic() - began) * 100


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common_options()])
    parser.add_argument("--other", type=Path, help="an older binary, whose gate is measured too")
    parser.add_argument("--local", type=int, default=2048, metavar="MIB", help="the cap")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--full", action="store_true", help="run a copy of each job for every core, all at once")
    parser.add_argument("--jobs", nargs="+", default=["git", "grep", "short", "server", "small", "paged"])
    args = parser.parse_args()
    copies = len(os.sched_getaffinity(0)) if args.full else 1
    table: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as stack, tempfile.TemporaryDirectory() as inputs, ThreadPoolExecutor(copies) as pool:
        jobs, systems = all_jobs(Path(inputs), args.local), {"native": ["env"]}
        for binary, ways in [(args.fatewire, {"gate": "on", "tracer": "off"}), (args.other, {"other": "on"})]:
            if binary:
                run = paged(stack.enter_context(scratch_rack(binary, "--processors", "1")), args.local)
                systems |= {way: ["env", f"FATEWIRE_GATE={value}", *run] for way, value in ways.items()}
        for prefix in systems.values():
            time_true(prefix)
        answers: dict[str, str] = {}
        for _ in range(args.repeats):
            for name, system in ((name, system) for name in args.jobs for system in systems):
                for result in pool.map(partial(measure, jobs[name], period=10), [systems[system]] * copies):
                    if answers.setdefault(name, result.answer) != result.answer:
                        raise Failed(f"WRONG: {name}'s answer under {system} is not the native one")
                    for row, value in figures_of(name, result).items():
                        table[row][system].append(value)
            for system, prefix in systems.items():
                table["true, ms"][system].append(time_true(prefix))

    print(f"{'':20}", *(f"{system:>20}" for system in systems))
    for row, cells in table.items():
        unit = statistics.median(cells["native"]) if row in jobs else 1
        texts = (f"{statistics.median(values) / unit:.2f} [{max(values) / unit:.2f}]" for values in cells.values())
        print(f"{row:20}", *(f"{text:>20}" for text in texts))


if __name__ == "__main__":
    main()
