#!/usr/bin/env python3
"""Measures a rack that gets too small a share of the cores, for several binaries in turn.

Many light tasks offer a fixed rate from their rack's session, while other sessions spin on every core. The kernel shares
the cores among sessions, so the rack falls behind unless a request costs it little. Each run prints one line of JSON.
It is for a machine with nothing else to do. It exits non-zero if a client got a wrong answer or an error.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Json, Rack

CORES = len(os.sched_getaffinity(0))

# The load starts its threads in this time. One that a starved session started late would count as a stalled request.
WARM_UP_SECONDS = 3


def spin(seconds: int) -> subprocess.Popen[bytes]:
    """Starts a session that keeps every core busy."""
    spinners = f"for _ in $(seq {CORES}); do timeout {seconds} sh -c 'while :; do :; done' & done; wait"
    return subprocess.Popen(["sh", "-c", spinners], start_new_session=True)


def measure(rack: Rack, args: argparse.Namespace) -> Json:
    load = [f"--clients={args.tasks}", f"--rate={args.rate}", f"--seconds={args.seconds}", f"--depth={args.depth}"]
    argv = [*rack.command, "bench", "pages", "--json", "--size=256MiB", f"--warm-up={WARM_UP_SECONDS}", *load]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr is not None
        if not (line := bench.stderr.readline()).startswith("measuring"):
            sys.exit(f"the load did not start: {line}")
        time.sleep(WARM_UP_SECONDS)
        sessions = [spin(args.seconds) for _ in range(args.sessions)]
        if args.during:
            subprocess.run(args.during, shell=True, check=True, start_new_session=True)
        output, errors = bench.communicate()
    for session in sessions:
        session.wait()
    if bench.returncode:
        sys.exit(f"the load failed: {output}{errors}")
    figures = json.loads(output)
    return {
        "binary": rack.command[0],
        "ops_per_s": round(figures["ops_per_s"]),
        "longest_ms": round(figures["longest_stall_ms"]),
        "p50_ms": round(figures["p50_us"] / 1e3),
        "deaths": len(rack.events("declared")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", metavar="BINARY")
    parser.add_argument("--tasks", type=int, default=2500)
    parser.add_argument("--rate", type=int, default=7500, help="requests a second, from all tasks together")
    parser.add_argument("--depth", type=int, default=1, help="the most requests that a task has in flight")
    parser.add_argument("--sessions", type=int, default=20, help="the other sessions, which spin")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--during", metavar="COMMAND", help="a shell command to run meanwhile, such as a profiler")
    args = parser.parse_args()
    for _ in range(args.repeats):
        for binary in args.binaries:
            with tempfile.TemporaryDirectory(prefix="fatewire-") as folder:
                rack = Rack(binary, folder)
                rack.must("up", "--detach", f"--processors={CORES}", "--memory=4")
                try:
                    print(json.dumps(measure(rack, args)), flush=True)
                finally:
                    rack.call("down")


if __name__ == "__main__":
    main()
