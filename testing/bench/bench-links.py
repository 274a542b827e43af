#!/usr/bin/env python3
"""Times the links between hosts: their rate and cost when sound, and the stalls that cuts, loss and a narrow link cause.

Each host is a network namespace. The builds take turns, and every answer is checked. Needs root, iproute2 and nftables.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import Host, Hosts, namespace, run, started

HOSTS = {
    "a": Host("switches = 1", "ctl0"),
    "b": Host("switches = 1", "ctl1"),
    "c": Host("memory = 1"),
    "g": Host("memory = 1", "ctl2"),
    "d": Host("processors = 1"),
}
DEEP, THIN, LONE = ["--clients=2"], ["--clients=16", "--depth=1"], ["--clients=1", "--depth=1"]
SECONDS = 3


def busy_seconds(rack: Hosts) -> float:
    """The processor time of the hosts' present processes, and of the children that this one has waited for."""
    pids = [pid for host in rack.hosts for pid in run(["ip", "netns", "pids", namespace(host)]).split()]
    ticks = sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) for pid in pids)
    return ticks / os.sysconf("SC_CLK_TCK") + sum(os.times()[2:4])


def cuts(seconds: float) -> Callable[[Hosts], None]:
    def cut(rack: Hosts) -> None:
        time.sleep(1.5)
        with rack.unplugged("c"):
            time.sleep(seconds)

    return cut


def measure(rack: Hosts, case: str) -> str:
    active = next(part["host"] for part in rack.await_health()["parts"] if part["role"] == "active")
    cases: dict[str, tuple[list[str], contextlib.AbstractContextManager[None], Callable[[Hosts], None] | None]] = {
        "deep": (DEEP, contextlib.nullcontext(), None),
        "thin": (THIN, contextlib.nullcontext(), None),
        "lone": (LONE, contextlib.nullcontext(), None),
        "cut-300": (DEEP, contextlib.nullcontext(), cuts(0.3)),
        "cut-600": (DEEP, contextlib.nullcontext(), cuts(0.6)),
        "loss": (THIN, rack.losing("c", 50), None),
        "narrow": (["--clients=8"], rack.narrowed(active, 200, 8192), None),
    }
    (load, condition, fault), began, before = cases[case], time.time_ns(), busy_seconds(rack)
    words = rack.command("d", "bench", "pages", "--size=4MiB", "--json", f"--seconds={SECONDS}", *load)
    with condition, subprocess.Popen(words, stdout=subprocess.PIPE) as bench:
        if fault:
            fault(rack)
        report = json.loads(bench.communicate()[0] or "{}")
    busy = busy_seconds(rack) - before
    dead = [it["part"] for it in rack.seen_from("d").events("declared") if it["unix_ns"] > began]
    rack.await_health()
    figures = {key: round(value) for key, value in report.items() if isinstance(value, int | float)}
    return f"status {bench.returncode}, {busy:.1f} s of processor time, dead {dead}, {figures}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", help="the builds to compare")
    parser.add_argument("--cases", nargs="+", default=["deep", "thin", "lone", "cut-300", "cut-600", "loss", "narrow"])
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    for binary in args.binaries * args.runs:
        with started(binary, HOSTS, "d", None) as rack:
            for case in args.cases:
                print(f"{binary} {case}: {measure(rack, case)}", flush=True)


if __name__ == "__main__":
    main()
