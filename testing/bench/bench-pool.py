#!/usr/bin/env python3
"""Measures a host's pool of local memory itself. `bench-tenants.py crowd --pool` measures what it gains.

crowd    the arbiters' share of a core, with many sleeping borrowers, and then beside a few that fight for the pool
floor    how long a new floor waits for a busy borrower to give its memory back
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Rack, until

HOT_SET = Path(__file__).resolve().parents[2] / "crates/fatewire/tests/tenants/hot_set.c"
PROCESSORS = [f"r0-proc{number}" for number in range(4)]
Run = subprocess.Popen[str]


class Host(Rack):
    def __init__(self, mib: int) -> None:
        super().__init__("--processors", len(PROCESSORS), "--memory", 2, "--storage", 0, "--local-pool", f"{mib}MiB")
        self.program = self.build(str(HOT_SET))

    def borrow(self, floor: int, mib: int, *options: str) -> Run:
        """Starts a program that fills this much, and reads it at random until its input ends."""
        words = self.argv("run", "--local", f"{floor}MiB..", *options, "--", self.program, mib)
        run = self.launch(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert run.stdin
        with contextlib.suppress(BrokenPipeError):
            print(mib, file=run.stdin, flush=True)
        return run

    def pool(self) -> Any:
        return json.loads(self.fw("pool", "--json").stdout)

    def blades(self) -> dict[str, int]:
        return {part["name"]: part["pid"] for part in self.status()["parts"] if part["kind"] == "processor"}


def arbiters_share(host: Host, seconds: float) -> str:
    threads = [thread for pid in host.blades().values() for thread in Path(f"/proc/{pid}/task").iterdir()]
    arbiters = [thread / "schedstat" for thread in threads if (thread / "comm").read_text() == "arbiter\n"]

    def spent() -> float:
        return sum(int(file.read_text().split()[0]) for file in arbiters) / 1e9

    before = spent()
    time.sleep(seconds)
    return f"{len(arbiters)} arbiters take {(spent() - before) / seconds:.2%} of a core"


def crowd(args: argparse.Namespace) -> None:
    with Host(8 * args.tasks + 512) as host:
        for number in range(args.tasks):
            on = PROCESSORS[number % len(PROCESSORS)]
            host.launch(*host.argv("run", "--on", on, "--local", "8MiB..", "--", "sleep", "1d"))
            time.sleep(0.01)
        time.sleep(10)
        print(f"{len(host.pool()['tasks'])} asleep:", arbiters_share(host, args.seconds))
        for on in 2 * PROCESSORS:
            host.borrow(8, 128, "--on", on)
        time.sleep(3)
        print("with 8 that want twice what is left:", arbiters_share(host, args.seconds))
        print("their loans, MiB:", *(task["loan_bytes"] >> 20 for task in host.pool()["tasks"][:8]))


def floor(args: argparse.Namespace) -> None:
    with Host(args.mib + 64) as host:
        host.borrow(8, args.mib, "--on", PROCESSORS[0])
        for _ in range(3):
            until("the loan", lambda: host.pool()["used_bytes"] >> 20 >= args.mib, 120)
            began = time.monotonic()
            host("run", "--on", PROCESSORS[1], "--local", f"{args.mib}MiB..", "--", "true")
            print(f"a floor of {args.mib} MiB: {time.monotonic() - began:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["crowd", "floor"])
    parser.add_argument("--tasks", type=int, default=1000, help="the sleepers of `crowd`")
    parser.add_argument("--mib", type=int, default=512, help="the size of the floor")
    parser.add_argument("--seconds", type=float, default=10)
    args = parser.parse_args()
    {"crowd": crowd, "floor": floor}[args.what](args)


if __name__ == "__main__":
    main()
