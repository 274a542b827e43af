#!/usr/bin/env python3
"""Measures what failures cost the survivors, on a fresh rack under a fixed offered load, for two binaries in turn.

  stalls   kills or pauses a memory blade, the active switch or the leader; gives the longest request, and the longest
           read of a client that only reads
  cache    the same faults and load, with memcached at 50% local beside it; gives the cache's p99 and longest request
  rebuild  drains a memory blade, and kills one; gives the rebuild's rate, and p99 during it over p99 before
  notices  kills a blade that many library tasks map, and one that programs do; gives the times to the last notice
  busy     keeps every core oversubscribed; counts deaths, all of which would be false
  balance  starts two tenants on one pipeline; gives their rates and latencies, left there and parted by the rack

With no mode it runs all but `balance`. `check-takeovers.py` has the faults of a switch's whole host.

`--rate 0` offers as much as the rack will take. The figure `machine` is the machine's own stall: the longest that any core
kept a real-time thread waiting meanwhile, which no process on it could have avoided. That needs root, or is left out.

It ends with a table of each figure's median and worst run. It exits non-zero if a client got a wrong answer or an error,
and then keeps the rack's events and logs.
"""

import argparse
import contextlib
import functools
import json
import multiprocessing
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor.nbd import PAGE, Disk
from harness.driver import Json, Rack
from tenancy.jobs import Cache, Failed, call
from tenancy.runs import is_listening

CORES = len(os.sched_getaffinity(0))
WARM_UP_SECONDS = 0.55
PROBE_SLEEP_SECONDS = 0.002

# A pause outlasts the silence after which a part is declared dead.
PAUSE_SECONDS = 1.5

# What each fault signals, and for how many seconds the load is measured around it.
FAULTS: dict[str, tuple[list[str], signal.Signals, float]] = {
    "no fault": ([], signal.SIGKILL, 1),
    "blade killed": (["memory"], signal.SIGKILL, 1),
    "switch killed": (["active"], signal.SIGKILL, 1),
    "leader killed": (["leader"], signal.SIGKILL, 1),
    "blade silent": (["memory"], signal.SIGSTOP, 2),
    "switch silent": (["active"], signal.SIGSTOP, 2),
    "switch+leader silent": (["active", "leader"], signal.SIGSTOP, 2),
}

# The cache holds about 200 MiB, and gets this many requests a second.
CACHE_SCALE = 0.3
CACHE_LOCAL = "100MiB"
CACHE_RATE = 10_000

# A mode gives rows: what happened, and its figures by name. More is better only for a name that ends in "/s".
Rows = Iterator[tuple[str, dict[str, float]]]


class StallProbes:
    """Measures the machine's own stalls, with a real-time process on each core that sleeps and records how late it
    wakes.
    """

    def __init__(self) -> None:
        context = multiprocessing.get_context("fork")
        cores = sorted(os.sched_getaffinity(0)) if os.geteuid() == 0 else []
        self.latest = context.RawArray("d", len(cores))
        self.processes = [context.Process(target=self.watch, args=place, daemon=True) for place in enumerate(cores)]
        for process in self.processes:
            process.start()

    def close(self) -> None:
        for process in self.processes:
            process.kill()

    def watch(self, index: int, core: int) -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
        last = time.monotonic()
        while True:
            time.sleep(PROBE_SLEEP_SECONDS)
            now = time.monotonic()
            self.latest[index] = max(self.latest[index], now - last - PROBE_SLEEP_SECONDS)
            last = now

    def take_ms(self) -> float | None:
        """The longest wait since the last call."""
        longest = round(max(self.latest) * 1e3, 1) if len(self.latest) else None
        self.latest[:] = [0.0] * len(self.latest)
        return longest


class LoadedRack(Rack):
    """A running rack, and the load that is offered to it."""

    timeout = None  # `bench fate` and `drain` take longer as the rack grows.

    def __init__(self, binary: str, folder: str, rate: int, size: str, clients: int) -> None:
        super().__init__(binary, folder)
        self.load = ["bench", "pages", "--json", f"--size={size}", *([f"--rate={rate}"] if rate else [])]
        self.load += [f"--clients={clients}", f"--depth={min(128, 4096 // clients or 1)}"] if clients else []
        self.probes: StallProbes | None = None
        self.loaded: Json = {}

    @contextlib.contextmanager
    def probing(self) -> Iterator[None]:
        with contextlib.closing(StallProbes()) as self.probes:
            yield
        self.probes = None

    @contextlib.contextmanager
    def following(self) -> Iterator[Iterator[Json]]:
        """The rack's events as they come."""
        with subprocess.Popen([*self.command, "events", "--json", "--follow"], stdout=subprocess.PIPE) as follower:
            assert follower.stdout is not None
            try:
                yield map(json.loads, follower.stdout)
            finally:
                follower.kill()

    def victim(self, what: str, user: str = "") -> Json:
        """Returns the part with the role `what`, or the memory blade that most of the tasks with the prefix `user` use.
        """
        status = self.loaded
        tasks = [task for task in status["tasks"] if task["state"] == "running" and task["name"].startswith(user)]
        used = [blade for task in tasks for blade in task["blades"]]
        parts: list[Json] = [part for part in status["parts"] if what in (part["role"], part["kind"])]
        return max(parts, key=lambda part: used.count(part["name"]))

    def under_load(self, seconds: float, disturb: Callable[[], object], *options: str) -> Json:
        """Calls `disturb` as soon as the load is being measured. With no `seconds`, the load ends when that returns."""
        argv = [*self.command, *self.load, *options, f"--seconds={(seconds or 600) * 1000:.0f}ms"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            if not (line := bench.stderr.readline()).startswith("measuring"):
                sys.exit(f"the load did not start: {line}")
            # `status` takes a core away from the load, so it runs during the warm-up.
            warm = time.monotonic() + WARM_UP_SECONDS
            self.loaded = self.status()
            time.sleep(max(0, warm - time.monotonic()))
            end = time.monotonic() + seconds
            if self.probes:
                self.probes.take_ms()
            disturb()
            time.sleep(max(0, end - time.monotonic() - 0.05))
            machine_ms = self.probes and self.probes.take_ms()
            if not seconds:
                bench.send_signal(signal.SIGINT)
            output, errors = bench.communicate()
        if bench.returncode:
            sys.exit(f"the load failed: {output}{errors}")
        figures: Json = json.loads(output)
        return {**figures, "machine_ms": machine_ms}

    def inflict(self, fault: str, user: str = "") -> None:
        roles, number, _ = FAULTS[fault]
        pids = [self.victim(role, user)["pid"] for role in roles]
        time.sleep(0.2)
        for pid in pids:
            os.kill(pid, number)
        if number == signal.SIGSTOP:
            time.sleep(PAUSE_SECONDS)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def revive(self) -> None:
        """Restarts the parts that have exited. Unlike `heal`, it needs no list of them, and waits for no rebuild."""
        while dead := [part for part in self.status()["parts"] if part["state"] != "live"]:
            for part in dead:
                if not os.path.exists(f"/proc/{part['pid']}/exe"):
                    try:
                        self.must("start", part["name"])
                    except RuntimeError as refusal:
                        # A deposed switch may be starting afresh by itself.
                        if "is already running" not in str(refusal):
                            raise
            time.sleep(0.1)


def machine(figures: Json) -> dict[str, float]:
    return {} if figures["machine_ms"] is None else {"machine": figures["machine_ms"]}


def faults(args: argparse.Namespace) -> list[str]:
    return [fault for fault in FAULTS if re.search(args.only, fault)]


def stalls(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    # The reader's region lies on every blade, and each page that it reads holds its own number.
    pages = range(0, 1 << 16, 1 << 8)
    rack.must("region", "create", "read", f"--size={pages.stop * PAGE}", "--spread")
    disk = Disk(rack.must("export", "read", "--name=reader").strip())
    for page in pages:
        disk.write(page, page.to_bytes(PAGE, "little"))

    def read_across(fault: str, waits: list[float]) -> None:
        inflicting, end = threading.Thread(target=rack.inflict, args=(fault,)), time.monotonic() + FAULTS[fault][2]
        inflicting.start()
        while (began := time.monotonic()) < end:
            page = pages[len(waits) * 37 % len(pages)]
            if disk.read(page) != page.to_bytes(PAGE, "little"):
                sys.exit(f"page {page} was read wrong")
            waits.append(time.monotonic() - began)
            time.sleep(0.002)
        inflicting.join()

    with rack.probing():
        for fault in faults(args):
            waits: list[float] = []
            silent_blade = fault == "blade silent"
            act = functools.partial(read_across, fault, waits) if silent_blade else functools.partial(rack.inflict, fault)
            figures = rack.under_load(FAULTS[fault][2], act)
            reads = {"read": max(waits) * 1e3} if waits else {}
            yield f"{fault}, ms", {"longest": figures["longest_stall_ms"], **reads, **machine(figures)}
            rack.revive()
    rack.must("stop", "reader")
    rack.must("region", "delete", "read")


def cache(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    folder = Path(rack.command[-1], "cache")
    folder.mkdir()
    server = Cache("memcached", folder, CACHE_SCALE)
    # The load keeps to half of the cores. With a polling client on each, the cache would fall behind with no fault.
    fewer = [] if args.clients else [f"--clients={max(1, CORES // 2)}"]

    def across(fault: str) -> Json:
        """Returns the cache's latencies during one fault. SIGUSR1 starts and stops its client's measurement."""

        def inflict() -> None:
            end = time.monotonic() + FAULTS[fault][2]
            client.send_signal(signal.SIGUSR1)
            rack.inflict(fault, "cache")
            time.sleep(max(0, end - time.monotonic()))
            client.send_signal(signal.SIGUSR1)

        # The client checks each value against the writes that it has made itself, so it starts from fresh ones.
        call(folder, *server.load)
        argv = list(map(str, [*server.load, CACHE_RATE * 120, CACHE_RATE]))
        with subprocess.Popen(argv, cwd=folder, stdout=subprocess.PIPE) as client:
            rack.under_load(FAULTS[fault][2], inflict, *fewer)
            output = client.communicate()[0]
        if client.returncode:
            sys.exit("the cache's client failed")
        latencies: Json = json.loads(output.splitlines()[-1])
        return latencies

    command = [*rack.command, "run", "--name=cache", f"--local={CACHE_LOCAL}", "--", *server.command]
    with subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL) as running:
        try:
            while running.poll() is None and not is_listening(folder / "socket"):
                time.sleep(0.01)
            for fault in faults(args):
                latencies = across(fault)
                yield f"cache, {fault}, ms", {"p99": latencies["p99_us"] / 1e3, "longest": latencies["max_us"] / 1e3}
                rack.revive()
        finally:
            running.terminate()


def rebuild(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    blade: Json = {}

    def lose_blade(case: str, events: Iterator[Json]) -> None:
        began = time.time_ns()
        blade.update(rack.victim("memory"))
        if case == "killed":
            os.kill(blade["pid"], signal.SIGKILL)
        else:
            # `drain` would wait by asking for the whole status again and again, which costs the tenants too.
            rack.must("drain", "--no-wait", blade["name"])
        next(event for event in events if event["event"] == "rebuilt" and event["unix_ns"] > began)

    for case in filter(lambda case: re.search(args.only, case), ["drained", "killed"]):
        before = rack.under_load(1, lambda: None)["p99_us"]
        with rack.following() as events:
            during = rack.under_load(0, functools.partial(lose_blade, case, events))["p99_us"]
        seconds = (rack.events("rebuilt")[-1]["unix_ns"] - rack.events("rebuilding")[-1]["unix_ns"]) / 1e9
        rate = blade["placed_bytes"] / 2**30 / seconds
        yield f"rebuild, {case}", {"GiB/s": rate, "p99 ms": during / 1e3, "ratio": during / before}
        if case == "drained":
            rack.must("undrain", blade["name"])
        rack.revive()


def notices(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    for case, options in {"library": [], "programs": ["--programs"]}.items():
        if re.search(args.only, case):
            report = json.loads(rack.must("bench", "fate", "--json", f"--tasks={args.tasks}", *options))
            times = {"declared": report["declared_to_last_notice_ms"], "killed": report["kill_to_last_notice_ms"]}
            yield f"last notice, {case}, ms since", times
            rack.revive()


def balance(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    spec = os.path.join(rack.command[-1], "bench.toml")
    with open(spec, "w") as file:
        file.write('[class.fixed]\nplacement = "fixed"\n')
    rack.must("fate", "apply", spec)

    def pair(fate: str, second: list[str]) -> dict[str, float]:
        """Runs two loads on one pipeline. Pipelines are assigned in rotation, so a short run in between uses up the
        others.
        """
        load = [*rack.command, "bench", "pages", "--json", "--clients=1", "--size=64MiB", f"--fate={fate}"]
        load += ["--warm-up=5", "--seconds=2"]
        with subprocess.Popen(load, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as first:
            assert first.stderr is not None
            first.stderr.readline()
            argv = [*rack.command, "bench", "pages", f"--clients={CORES - 1}", "--size=1MiB", "--warm-up=0"]
            subprocess.run([*argv, "--seconds=1ms"], check=True, capture_output=True)
            other = subprocess.run([*load, *second], check=True, capture_output=True, text=True).stdout
            one = first.communicate()[0]
        if first.returncode:
            sys.exit(f"the load failed: {one}")
        figures = json.loads(other)
        total = json.loads(one)["ops_per_s"] + figures["ops_per_s"]
        return {"all ops/s": total, "p50 us": figures["p50_us"], "p99 us": figures["p99_us"]}

    for name, second in {"quiet": ["--rate=5000"], "busy": []}.items():
        for fate in ["fixed", "mirrored"]:
            yield f"{name} neighbour, {fate}", pair(fate, second)


def busy(rack: LoadedRack, args: argparse.Namespace) -> Rows:
    before = len(rack.events("declared"))
    hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(args.hogs)]
    try:
        with rack.probing():
            figures = rack.under_load(args.seconds, lambda: None)
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()
    deaths = [event["cause"] for event in rack.events("declared")[before:]]
    if deaths:
        print("false deaths:", *deaths, sep="\n  ", file=sys.stderr)
    yield "every core busy", {"deaths": len(deaths), "longest ms": figures["longest_stall_ms"], **machine(figures)}


MODES = {mode.__name__: mode for mode in (stalls, cache, rebuild, notices, busy, balance)}


def measure(binary: str, args: argparse.Namespace) -> Rows:
    """Runs each mode once, on a fresh rack."""
    with tempfile.TemporaryDirectory(prefix="fatewire-") as folder:
        rack = LoadedRack(os.path.abspath(shutil.which(binary) or binary), folder, args.rate, args.size, args.clients)
        rack.must("up", "--detach", f"--processors={CORES}", f"--memory={max(4, CORES // 2)}", *args.up)
        try:
            for mode in args.modes or [mode for mode in MODES if mode != "balance"]:
                yield from MODES[mode](rack, args)
        except (SystemExit, Failed, RuntimeError, subprocess.CalledProcessError):
            kept = shutil.copytree(Path(folder, "logs"), tempfile.mkdtemp(prefix="fatewire-logs-"), dirs_exist_ok=True)
            Path(kept, "events").write_text(rack.must("events"))
            print(f"the rack's events and logs are in {kept}", file=sys.stderr)
            raise
        finally:
            rack.must("down")


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 10 else f"{value:.2g}"


def summary(name: str, values: list[float]) -> str:
    return f"{number(statistics.median(values))}/{number((min if name.endswith('/s') else max)(values))}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("modes", nargs="*", metavar="MODE")
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--other", help="a binary to compare it with")
    parser.add_argument("--rate", type=int, default=2_000_000 * CORES // 32, help="operations a second")
    parser.add_argument("--size", default=f"{256 * CORES}MiB", help="memory under load")
    parser.add_argument("--clients", type=int, default=0, help="tasks that share the load, if not one for each core")
    parser.add_argument("--up", action="append", default=[], help="one more argument for `up`, as --up=--links=shared")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the cases of a mode, such as killed")
    parser.add_argument("--tasks", type=int, default=3000 * CORES // 32, help="the processes that `notices` starts")
    parser.add_argument("--seconds", type=int, default=5, help="how long `busy` lasts")
    parser.add_argument("--hogs", type=int, default=4 * CORES, help="spinning processes that `busy` starts")
    args = parser.parse_args()
    if unknown := set(args.modes) - set(MODES):
        parser.error(f"there is no mode {min(unknown)}; choose among {', '.join(MODES)}")
    binaries = [args.binary, *filter(None, [args.other])]
    table: dict[str, dict[str, list[list[float]]]] = {}
    try:
        for _ in range(args.repeats):
            for index, binary in enumerate(binaries):
                for row, figures in measure(binary, args):
                    print(binary, row, {name: number(it) for name, it in figures.items()}, file=sys.stderr, flush=True)
                    for name, value in figures.items():
                        table.setdefault(row, {}).setdefault(name, [[] for _ in binaries])[index].append(value)
    finally:
        other = ", the other binary's in brackets" if args.other else ""
        print(f"median/worst of {args.repeats} at {args.rate} operations a second on {CORES} cores{other}")
        for row, cells in table.items():
            words = []
            for name, (own, *others) in cells.items():
                words += [name, summary(name, own), *(f"[{summary(name, runs)}]" for runs in others if runs)]
            print(f"{row}:", *words)


if __name__ == "__main__":
    main()
