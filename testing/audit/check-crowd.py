#!/usr/bin/env python3
"""Fills one full rack with paged, self-checking programs, and takes them through these steps. It needs root.

  idle    What the sleeping programs cost, in threads, cores and memory
  wake    How long they take to read their memory in turns, and all together
  faults  A memory blade and then the switch are killed. Exactly the unmirrored programs on that blade must die.

Every survivor then checks its memory. The script ends everything if it has taken half of the machine's process ids, or
if less than a tenth of the memory is left. It exits with 1 if anything went wrong.

For a rack on several hosts, bring it up, and run the script on all of them at once, each with its --dir and --host.
A host without processor blades takes `--programs 0`, and kills its own parts.
"""

import argparse
import json
import os
import resource
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Rack, send, wait_for

SHAPE = ["--processors", "32", "--memory", "16", "--storage", "8"]
IN_TURNS = 50
STARTS_AT_ONCE = 16
PATIENCE_SECONDS = 60
# Threads that have had no work for a few seconds exit. Remote copies of local pages lapse after half a minute.
SETTLING_SECONDS = 36
IDLE_SECONDS = 10
# One program in this many has no mirror.
UNMIRRORED_SHARE = 10


def family(pid: int) -> Iterator[int]:
    yield pid
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in listing.read_text().split():
            yield from family(int(child))


def seconds_of(pid: int) -> float:
    try:
        return time.clock_gettime(~pid << 3 | 2)
    except OSError:
        return 0


def threads_of(pid: int) -> int:
    return os.stat(f"/proc/{pid}/task").st_nlink - 2


def kibibytes(file: str) -> dict[str, int]:
    lines = (line.split() for line in Path(file).read_text().splitlines())
    return {words[0].rstrip(":"): int(words[1]) for words in lines if words[-1] == "kB"}


def machine_threads() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])


class Crowd:
    def __init__(self, rack: Rack, folder: Path, host: str) -> None:
        self.rack, self.program, self.host = rack, folder / "sleeper", host
        source = Path(__file__).parents[1] / "tenancy/programs/sleeper.c"
        subprocess.run(["cc", "-O2", "-o", self.program, source], check=True)
        self.reports, self.output = os.pipe()
        self.complaints = folder / "stderr"
        self.runs: dict[str, subprocess.Popen[bytes]] = {}
        self.first_threads = self.most_threads = machine_threads()
        self.threads_max = int(Path("/proc/sys/kernel/pid_max").read_text()) // 2
        self.owed = self.meetings = 0

    def meet(self) -> None:
        """Waits until every host has come this far. Each says so by making a region."""
        self.meetings += 1
        self.rack.must("region", "create", f"{self.host}-{self.meetings}", "--size", "4KiB")
        wanted = {f"{it['host']}-{self.meetings}" for it in self.rack.status()["parts"]}
        for _ in range(3 * PATIENCE_SECONDS):
            if wanted <= {region["name"] for region in json.loads(self.rack.must("region", "list", "--json"))}:
                return
            time.sleep(1)
        sys.exit("another host has given up")

    def await_reports(self, left: int = 0) -> None:
        """Waits until at most `left` programs have yet to report."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self.owed > left:
            if select.select([self.reports], [], [], 0.1)[0]:
                self.owed -= os.read(self.reports, 1 << 16).count(b"\n")
                deadline = time.monotonic() + PATIENCE_SECONDS
            self.most_threads, memory = max(self.most_threads, machine_threads()), kibibytes("/proc/meminfo")
            if self.most_threads - self.first_threads > self.threads_max:
                sys.exit("that takes more than half of this machine's process ids")
            if memory["MemAvailable"] < memory["MemTotal"] // 10:
                sys.exit("that takes too much of this machine's memory")
            if time.monotonic() > deadline:
                sys.exit(f"{self.owed} programs have not reported\n{self.complaints.read_text()[-2000:]}")

    def start(self, count: int, mebibytes: int, local: str, busy: int) -> None:
        began = time.monotonic()
        with self.complaints.open("a") as complaints:
            for rank in range(1, count + 1):
                fate = "mirrored" if rank % UNMIRRORED_SHARE else "unmirrored"
                name = f"{self.host}-p{rank}"
                command = [*self.rack.command, "run", "--name", name, "--local", local, "--fate", fate, "--"]
                command += [str(self.program), str(mebibytes), str(10 * rank if rank <= busy else 0)]
                self.runs[name] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=self.output, stderr=complaints
                )
                self.owed += 1
                self.await_reports(STARTS_AT_ONCE)
        self.await_reports()
        print(f"started {count} programs, {count / (time.monotonic() - began):.0f} a second")

    def processes(self) -> dict[int, str]:
        """The kind of each process of the rack and the programs."""
        kinds = {it["pid"]: it["kind"] for it in self.rack.status()["parts"] if it["pid"] and it["host"] == self.host}
        kinds |= {run.pid: "pager" for run in self.runs.values()}
        # An evictor is nobody's child, and has its program's command line.
        sharers = subprocess.run(["pgrep", "--full", f"^{self.program} "], capture_output=True, check=False).stdout
        tops = [*kinds, *map(int, sharers.split())]
        return {pid: Path(f"/proc/{pid}/comm").read_text().strip() for top in tops for pid in family(top)} | kinds

    def idle(self) -> None:
        time.sleep(SETTLING_SECONDS)
        kinds, count = self.processes(), max(len(self.runs), 1)
        before = {pid: seconds_of(pid) for pid in kinds}
        time.sleep(IDLE_SECONDS)
        cores = {pid: (seconds_of(pid) - before[pid]) / IDLE_SECONDS for pid in kinds}
        print(f"  {'idle':15} {'threads':>8} {'cores':>7} {'KiB each, with page tables':>27}")
        for kind in sorted(set(kinds.values())):
            pids = [pid for pid in kinds if kinds[pid] == kind]
            sizes = kibibytes(f"/proc/{pids[-1]}/smaps_rollup") | kibibytes(f"/proc/{pids[-1]}/status")
            used, size = sum(cores[pid] for pid in pids), sizes["Pss"] + sizes["VmPTE"]
            print(f"  {kind:15} {sum(map(threads_of, pids)):8} {used:7.3f} {size:27}")
        each = sum(map(threads_of, kinds)) / count - 1
        print(f"idle: {sum(cores.values()):.3f} cores in all; {each:.1f} threads beside each program, with the rack's")

    def sweep(self, order: int, at_once: int) -> float:
        """Has every program check its memory, and prints where the processor time went."""
        kinds = self.processes()
        before = {pid: seconds_of(pid) for pid in kinds}
        began, self.most_threads = time.monotonic(), machine_threads()
        for pid in (pid for pid, kind in kinds.items() if kind == self.program.name):
            self.await_reports(at_once - 1)
            send(pid, order)
            self.owed += 1
        self.await_reports()
        took, used = time.monotonic() - began, Counter[str]()
        for pid, kind in kinds.items():
            used[kind] += round(1e6 * max(0, seconds_of(pid) - before[pid]))
        count = max(len(self.runs), 1)
        costs = ", ".join(f"{kind} {micros / count / 1000:.2f}" for kind, micros in used.most_common(6))
        print(f"  {at_once} at once: {took:.2f} s, {self.most_threads - self.first_threads} threads; ms each: {costs}")
        return took

    def wake(self) -> None:
        times: list[float] = []
        for at_once in (IN_TURNS, IN_TURNS, len(self.runs)):
            # The first sweep only writes out what the filling left.
            time.sleep(SETTLING_SECONDS if times else 0)
            times.append(self.sweep(signal.SIGUSR1, at_once))
        print(f"wake: together they take {times[2] / times[1]:.2f} times as long as in turns")

    def faults(self) -> None:
        rack = self.rack
        lone = {name: task["blades"] for name, task in rack.rows("tasks").items() if task["class"] == "unmirrored"}
        [(blade, _)] = Counter(sorted(blade for blades in lone.values() for blade in blades)).most_common(1)
        for victim, domain in ((blade, {name for name in lone if blade in lone[name]}), (None, set())):
            rack.heal()
            part = victim or rack.having("active")
            earlier, is_here = rack.events("declared"), rack.rows("parts")[part]["host"] == self.host
            since = max((event["unix_ns"] + 1 for event in earlier), default=0)
            self.meet()
            began = time.time_ns()
            if is_here:
                rack.kill(part)
            if not wait_for(lambda: any(it["part"] == part for it in rack.events("declared", since))):  # noqa: B023
                sys.exit(f"{part} was not declared dead")
            ends = {self.runs.pop(name).wait(PATIENCE_SECONDS) for name in domain & set(self.runs)}
            rack.heal()
            declared = {name for event in rack.events("declared", since) for name in event["tasks"]}
            if declared != domain or 0 in ends:
                sys.exit(f"{part} should have taken {sorted(domain)}, and took {sorted(declared)}, which ended {ends}")
            print(f"faults: {part} took exactly its {len(domain)}; whole after {(time.time_ns() - began) / 1e9:.1f} s")

    def finish(self) -> None:
        self.sweep(signal.SIGTERM, IN_TURNS)
        ends = Counter(run.wait(PATIENCE_SECONDS) for run in self.runs.values())
        if set(ends) - {0}:
            sys.exit(f"the programs ended with {dict(ends)}\n{self.complaints.read_text()[-2000:]}")
        print(f"all {ends[0]} survivors found every word right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = {"idle": Crowd.idle, "wake": Crowd.wake, "faults": Crowd.faults}
    parser.add_argument("steps", nargs="+", choices=steps)
    parser.add_argument("--fatewire", default=Path(__file__).resolve().parents[2] / "target/release/fatewire")
    parser.add_argument("--programs", type=int, default=500)
    parser.add_argument("--size", type=int, default=6, help="each program's MiB")
    parser.add_argument("--local", default="4MiB")
    parser.add_argument("--busy", type=int, default=0, help="how many do not just sleep; the nth works every 10n ms")
    parser.add_argument("--dir", help="the folder of a rack that is up already")
    parser.add_argument("--host", default="localhost", help="this host's name in that rack")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # It must be able to end the programs while they have every core.
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fatewire-crowd-") as folder:
        crowd = Crowd(Rack(args.fatewire, args.dir or Path(folder) / "rack"), Path(folder), args.host)
        try:
            if not args.dir:
                crowd.rack.must("up", "--detach", *SHAPE)
            crowd.start(args.programs, args.size, args.local, args.busy)
            for step in args.steps:
                crowd.meet()
                steps[step](crowd)
            crowd.meet()
            crowd.finish()
            crowd.meet()
        finally:
            for run in crowd.runs.values():
                run.kill()
            if not args.dir:
                crowd.rack.call("down", "--force", "--timeout", "3s")


if __name__ == "__main__":
    main()
