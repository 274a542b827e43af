#!/usr/bin/env python3
"""Measures a host's pool of local memory itself. `bench-tenants.py crowd --pool` measures what it gains.

crowd    the arbiters' share of a core, with many sleeping borrowers, and then beside a few that fight for the pool
floor    how long a new floor waits for a busy borrower to give its memory back
faults   pauses pagers and blades, restarts and kills blades, and checks every answer and the total, as the kernel counts it
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Rack, until

HOT_SET = Path(__file__).resolve().parents[2] / "crates/fatewire/tests/tenants/hot_set.c"
PROCESSORS = [f"r0-proc{number}" for number in range(4)]
ENDED_BY_FATE, NOT_STARTED = 123, 125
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


def resident_mib(pager: int) -> float:
    """The private memory and the page tables of a pager and its program. Its other processes only share theirs."""
    total = 0
    with contextlib.suppress(OSError):
        children = Path(f"/proc/{pager}/task/{pager}/children").read_text().split()
        states = [Path(f"/proc/{pid}/status").read_text() for pid in (pager, *children)]
        for state in [states[0], *[it for it in states if it.startswith("Name:\thot_set")][:1]]:
            total += sum(int(line.split()[1]) for line in state.splitlines() if line.startswith(("RssAnon", "VmPTE")))
    return total / 1024


def faults(args: argparse.Namespace) -> None:
    dice, samples, is_over = random.Random(args.seed), [0.0], threading.Event()
    runs: list[Run] = []
    ends = {"right": 0, "ended with a blade": 0}

    def sample() -> None:
        while not is_over.wait(0.005):
            # The lower of two readings of each task, so that memory on its way between two tasks does not count twice.
            pagers = [run.pid for run in list(runs)]
            samples.append(sum(map(min, list(map(resident_mib, pagers)), list(map(resident_mib, pagers)))))

    def finish(run: Run) -> None:
        output, errors = run.communicate(timeout=120)
        runs.remove(run)
        is_right = run.returncode == 0 and output == "filled\nright\n"
        if not is_right and (run.returncode not in (ENDED_BY_FATE, NOT_STARTED) or "r0-proc" not in errors):
            sys.exit(f"status {run.returncode}: {output}{errors}")
        ends["right" if is_right else "ended with a blade"] += 1

    def pause(pid: int, seconds: float) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(pid, signal.SIGCONT)

    with Host(args.mib) as host:
        threading.Thread(target=sample, daemon=True).start()
        end = time.monotonic() + args.seconds
        while time.monotonic() < end:
            while len(runs) < 6:
                sizes = dice.randint(4, args.mib // 8), dice.randint(8, args.mib // 2)
                runs.append(host.borrow(*sizes, "--on", dice.choice(PROCESSORS)))
            blade, fault = dice.choice(PROCESSORS), dice.random()
            if fault < 0.35:
                finish(runs[0])
            elif fault < 0.7:
                pause(dice.choice(runs).pid, dice.uniform(0.1, 1.5))
            elif fault < 0.8:
                pause(host.blades()[blade], dice.uniform(0.01, 0.05))
            elif fault < 0.93:
                host.attempt("restart", blade)
            else:
                os.kill(host.blades()[blade], signal.SIGKILL)
                time.sleep(0.3)
                host("start", blade)
            time.sleep(dice.uniform(0, 0.5))
        while runs:
            finish(runs[0])
        is_over.set()
        until("the pool to be empty", lambda: host.pool()["held_bytes"] == 0)
    print(ends, f"of {args.mib} MiB, at most {max(samples):.1f} and on average {sum(samples) / len(samples):.1f} were in use")
    sys.exit(max(samples) > args.mib)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["crowd", "floor", "faults"])
    parser.add_argument("--tasks", type=int, default=1000, help="the sleepers of `crowd`")
    parser.add_argument("--mib", type=int, default=512, help="the size of the floor, or of the pool under faults")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    {"crowd": crowd, "floor": floor, "faults": faults}[args.what](args)


if __name__ == "__main__":
    main()
