#!/usr/bin/env python3
"""Overloads this machine with racks and their checkers, and measures which threads held the cores meanwhile.

It runs the audit, `chaos`, and a loaded rack beside a spinner for each core, all at once and with their usual limits.
Each job has its own session, as if from its own terminal, and so the kernel may schedule it as a group.
It is for a machine with nothing else to do, and needs root. The folder gets each checker's output, and `threads.jsonl`,
which has a line for every two seconds. Exits with 1 if a checker failed.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

HERE = Path(__file__).resolve().parent
CORES = len(os.sched_getaffinity(0))
SAMPLE_SECONDS = 2
KERNEL_THREAD = 0x200000

Json = dict[str, Any]


class Thread(NamedTuple):
    kind: str
    session: int
    priority: str
    state: str
    ran: float
    waited: float


def program_of(process: str) -> str:
    """A short name for what a process does, such as `part m` for every memory blade."""
    words = Path(f"/proc/{process}/cmdline").read_text(errors="replace").split("\0")
    plain = [Path(word).name for word in words if word and not word.startswith("-") and "/tmp" not in word]
    return re.sub(r"\d+", "", " ".join(plain[:3]))[:32]


def threads() -> dict[str, Thread]:
    """Every thread's seconds on a core and in the queue for one, so far."""
    found = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        try:
            program = program_of(process)
            for thread in os.listdir(f"/proc/{process}/task"):
                folder = f"/proc/{process}/task/{thread}"
                with open(f"{folder}/stat", errors="replace") as stat, open(f"{folder}/schedstat") as schedstat:
                    name, _, rest = stat.read().partition("(")[2].rpartition(") ")
                    ran, waited, _ = map(int, schedstat.read().split())
                fields = rest.split()
                priority = "real-time" if int(fields[37]) else f"nice {fields[16]}"
                owner = "kernel" if int(fields[6]) & KERNEL_THREAD else program
                kind = f"{owner}: {re.sub(r'[0-9]+', '', name)}"
                found[thread] = Thread(kind, int(fields[3]), priority, fields[0], ran / 1e9, waited / 1e9)
        except (OSError, ValueError, IndexError):
            continue  # The process has ended.
    return found


def compare(before: dict[str, Thread], after: dict[str, Thread], seconds: float, jobs: dict[int, str]) -> Json:
    """What happened between two samples, in cores used and in threads queued. Threads that ended are left out."""
    tallies: defaultdict[str, defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
    for number, thread in after.items():
        old = before.get(number, thread._replace(state="", ran=0, waited=0))
        job, ran = jobs.get(thread.session, "other"), max(thread.ran - old.ran, 0) / seconds
        tallies["cores by priority"][thread.priority] += ran
        tallies["cores by thread"][f"{thread.priority}, {thread.kind}"] += ran
        if thread.priority != "real-time":
            tallies["ordinary cores by job"][job] += ran
            tallies["queued by job"][job] += max(thread.waited - old.waited, 0) / seconds
        if thread.state == old.state and thread.state in "RD" and thread.ran == old.ran:
            tallies["never ran"][f"{thread.state}, {job}, {thread.priority}, {thread.kind}"] += 1
    shown = {name: {key: round(n, 3) for key, n in tally.items() if n >= 0.001} for name, tally in tallies.items()}
    return {"time": round(time.time(), 1), "seconds": round(seconds, 2), "load": os.getloadavg()[0], "tallies": shown}


def summarise(samples: list[Json]) -> None:
    print(f"the load average on {CORES} cores reached {max(sample['load'] for sample in samples):.0f}")
    for name in dict.fromkeys(name for sample in samples for name in sample["tallies"]):
        tallies = [sample["tallies"].get(name, {}) for sample in samples]
        total: Counter[str] = Counter()
        for tally in tallies:
            total.update(tally)
        print(f"{name}: the mean, and the most in one sample")
        for key, value in total.most_common(10):
            print(f"  {value / len(samples):6.2f} {max(tally.get(key, 0) for tally in tallies):6.2f}  {key}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--binary", default="target/release/fatewire")
    parser.add_argument("--audit", type=int, nargs="*", default=[801, 802], metavar="SEED")
    parser.add_argument("--chaos", type=int, nargs="*", default=range(9401, 9407), metavar="SEED")
    parser.add_argument("--seconds", type=int, default=180, help="how long `chaos` and the spinners go on")
    parser.add_argument("--beside", action="append", default=[], metavar="COMMAND", help="one more job, for a shell")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)

    binary, lasting = f"--binary={args.binary}", f"--seconds={args.seconds}"
    load = [f"--rate={100_000 * CORES // 32}", f"--size={32 * CORES}MiB", f"--hogs={CORES}", "--repeats=1"]
    commands = {"busy": [f"{HERE.parent}/bench/bench-faults.py", "busy", binary, lasting, *load]}
    for seed in args.audit:
        links = "shared" if seed % 2 else "sockets"
        commands[f"audit-{seed}"] = [f"{HERE}/audit.py", binary, f"--seed={seed}", f"--links={links}"]
    for seed in args.chaos:
        commands[f"chaos-{seed}"] = [args.binary, f"--dir={args.folder}/none", "chaos", f"--seed={seed}", lasting]
    commands |= {f"beside-{index}": ["sh", "-c", command] for index, command in enumerate(args.beside)}
    runs = {}
    for name, command in commands.items():
        with (args.folder / f"{name}.txt").open("w") as output:
            runs[name] = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)
    jobs = {run.pid: name for name, run in runs.items()}

    # The sampler must run while ordinary threads cannot. The parts' control threads are ahead of it.
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    samples = []
    before, then = threads(), time.monotonic()
    with (args.folder / "threads.jsonl").open("w") as record:
        while any(run.poll() is None for run in runs.values()):
            time.sleep(SAMPLE_SECONDS)
            after, now = threads(), time.monotonic()
            samples.append(compare(before, after, now - then, jobs))
            print(json.dumps(samples[-1]), file=record, flush=True)
            before, then = after, now
    summarise(samples)
    for name, run in runs.items():
        print(f"{name}: {'failed' if run.returncode else 'passed'}")
    return int(any(run.returncode for run in runs.values()))


if __name__ == "__main__":
    sys.exit(main())
