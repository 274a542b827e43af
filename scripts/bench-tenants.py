#!/usr/bin/env python3
"""Times ordinary programs natively and under `fatewire run`, on the running cluster, and compares their output.

A native run gives the time, the output and the peak anonymous memory. Later runs keep a share of that peak local.
"""

import argparse
import hashlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SQL = """
CREATE TABLE t(id INTEGER PRIMARY KEY, k, v);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000000)
INSERT INTO t SELECT i, i * 7919 % 1000, printf('%0100d', i) FROM n;
SELECT k % 7, count(*), max(v) FROM t GROUP BY k % 7;
SELECT sum(length(v)) FROM t WHERE v LIKE '%77%';
"""
COUNTER = """
import collections, random
random.seed(1)
rows = [str(i) * 40 for i in range(1_500_000)]
print(collections.Counter(rows[int(len(rows) * random.random() ** 12)][-1] for _ in range(300_000)))
print(sum(map(len, rows)))
"""
UNIT = """
#include <filesystem>
#include <random>
#include <regex>
bool matches(std::filesystem::path path) { return std::regex_match(path.wstring(), std::wregex(L"[a-z]+N")); }
"""
RULES = "all: 1.o 2.o 3.o 4.o\n\tcksum $^\n1.o 2.o 3.o 4.o: %.o:\n\tg++ -O1 -frandom-seed=$* -c unit.cc -o $@\n"
JOBS = {
    "sqlite": ["sqlite3", ":memory:", SQL],
    "python": [sys.executable, "-c", COUNTER],
    "sort": ["sh", "-c", "seq 5000000 | sort -S 1G --parallel=4 -r"],
    "make": ["make", "-sBj4"],
}


def anonymous_kib(pid: int) -> int:
    """The resident anonymous memory of a process and its descendants."""
    try:
        own = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
        children = " ".join(task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/children"))
    except (OSError, IndexError):
        return 0
    return own + sum(anonymous_kib(int(child)) for child in children.split())


def measure(command: list[str]) -> tuple[float, str, int]:
    """Runs a command in a fresh folder. Returns its seconds, a digest of its output and its peak in MiB."""
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        Path(folder, "unit.cc").write_text(UNIT)
        Path(folder, "Makefile").write_text(RULES)
        began, peak = time.monotonic(), 0
        child = subprocess.Popen(command, cwd=folder, stdout=output)
        while child.poll() is None:
            peak = max(peak, anonymous_kib(child.pid))
            time.sleep(0.02)
        seconds = time.monotonic() - began
        if child.returncode:
            sys.exit(f"{command[0]} ended with status {child.returncode}")
        output.seek(0)
        return seconds, hashlib.sha256(output.read()).hexdigest(), peak // 1024


def measure_copies(command: list[str], copies: int) -> tuple[float, set[str], int]:
    """Runs copies of a command at once. Returns the longest time, the digests and the highest peak."""
    with ThreadPoolExecutor(copies) as pool:
        times, digests, peaks = zip(*pool.map(measure, [command] * copies), strict=True)
    return max(times), set(digests), max(peaks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fatewire", default="target/release/fatewire", type=Path, help="the binary")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--percents", nargs="+", type=int, default=[100, 75, 50, 25], help="shares to keep local")
    parser.add_argument("--copies", type=int, default=1, help="tenants at once")
    args = parser.parse_args()
    for name in args.jobs:
        native, expected, peak = measure_copies(JOBS[name], args.copies)
        print(f"{name}: {native:.1f} s and {peak} MiB natively", end="", flush=True)
        for percent in args.percents:
            prefix = [str(args.fatewire.resolve()), "run", "--local", f"{peak * percent // 100}MiB", "--"]
            seconds, digests, _ = measure_copies(prefix + JOBS[name], args.copies)
            if digests != expected:
                sys.exit(f"\n{name} gave other output with {percent}% local")
            print(f"; {seconds / native:.2f}x at {percent}%", end="", flush=True)
        print()


if __name__ == "__main__":
    main()
