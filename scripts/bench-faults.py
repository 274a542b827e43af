#!/usr/bin/env python3
"""Measures what a failure costs the survivors, on a fresh rack under a fixed offered load.

  stalls   kills and pauses a memory blade, the active switch and the controller leader; gives the longest stall
  rebuild  drains a memory blade, and kills one; gives the rate of the rebuild, and p99 with and without it
  balance  starts two tenants on one pipeline; gives their rates and latencies, left there and parted by the rack
  busy     keeps every core oversubscribed; counts deaths, all of which would be false

`--rate 0` offers as much as the rack will take. Beside each stall stands the machine's own: the longest that any core
kept a real-time thread waiting meanwhile, which no process on it could have avoided. That needs root, or is left out.

Prints one JSON line. Exits non-zero if a client got a wrong answer or an error, and then keeps the rack's events and logs.
"""

import argparse
import functools
import json
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

CORES = len(os.sched_getaffinity(0))
PAUSE_SECONDS = 2
WARM_UP_SECONDS = 0.55
WITNESS_SLEEP_SECONDS = 0.002

Json = dict[str, Any]


class Witnesses:
    """A real-time process on each core, which sleeps and notes how late it wakes."""

    def __init__(self) -> None:
        context = multiprocessing.get_context("fork")
        cores = sorted(os.sched_getaffinity(0)) if os.geteuid() == 0 else []
        self.latest = context.RawArray("d", len(cores))
        for index, core in enumerate(cores):
            context.Process(target=self.watch, args=(index, core), daemon=True).start()

    def watch(self, index: int, core: int) -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
        last = time.monotonic()
        while True:
            time.sleep(WITNESS_SLEEP_SECONDS)
            now = time.monotonic()
            self.latest[index] = max(self.latest[index], now - last - WITNESS_SLEEP_SECONDS)
            last = now

    def take_ms(self) -> float | None:
        """The longest wait since the last call."""
        longest = round(max(self.latest) * 1e3, 1) if len(self.latest) else None
        self.latest[:] = [0.0] * len(self.latest)
        return longest


class Rack:
    """A running rack, and the load that is offered to it."""

    def __init__(self, binary: str, folder: str, rate: int, size: str, clients: int) -> None:
        self.command = [binary, "--dir", folder]
        self.load = ["bench", "pages", "--json", f"--size={size}", *([f"--rate={rate}"] if rate else [])]
        self.load += [f"--clients={clients}", f"--depth={min(128, 4096 // clients or 1)}"] if clients else []
        self.witnesses: Witnesses | None = None

    def run(self, *args: str) -> str:
        return subprocess.run([*self.command, *args], check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self) -> Json:
        status: Json = json.loads(self.run("status", "--json"))
        return status

    def events(self, kind: str) -> list[Json]:
        events = map(json.loads, self.run("events", "--json").splitlines())
        return [event for event in events if event["event"] == kind]

    def victim(self, what: str) -> Json:
        """The part with this role, or the memory blade that most tasks use."""
        status = self.status()
        used = [blade for task in status["tasks"] if task["state"] == "running" for blade in task["blades"]]
        parts: list[Json] = [part for part in status["parts"] if what in (part["role"], part["kind"])]
        return max(parts, key=lambda part: used.count(part["name"]))

    def under_load(self, seconds: int, disturb: Callable[[], object]) -> Json:
        """Calls `disturb` as soon as the load is being measured. With no `seconds`, the load ends when that returns."""
        argv = [*self.command, *self.load, f"--seconds={seconds or 600}"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            if not (line := bench.stderr.readline()).startswith("measuring"):
                sys.exit(f"the load did not start: {line}")
            time.sleep(WARM_UP_SECONDS)
            end = time.monotonic() + seconds
            if self.witnesses:
                self.witnesses.take_ms()
            disturb()
            time.sleep(max(0, end - time.monotonic() - 0.05))
            machine_ms = self.witnesses and self.witnesses.take_ms()
            if not seconds:
                bench.send_signal(signal.SIGINT)
            output, errors = bench.communicate()
        if bench.returncode:
            sys.exit(f"the load failed: {output}{errors}")
        figures: Json = json.loads(output)
        return {**figures, "machine_ms": machine_ms}

    def heal(self) -> None:
        while dead := [part for part in self.status()["parts"] if part["state"] != "live"]:
            for part in dead:
                if not os.path.exists(f"/proc/{part['pid']}/exe"):
                    self.run("start", part["name"])
            time.sleep(0.2)


def stalls(rack: Rack, args: argparse.Namespace) -> Json:
    def fault(what: str, pause: bool) -> None:
        pid = rack.victim(what)["pid"]
        time.sleep(0.3)
        os.kill(pid, signal.SIGSTOP if pause else signal.SIGKILL)
        if pause:
            time.sleep(PAUSE_SECONDS)
            os.kill(pid, signal.SIGCONT)

    cases: dict[str, Callable[[], object]] = {
        "nothing": lambda: None,
        "memory_crash": lambda: fault("memory", pause=False),
        "switch_crash": lambda: fault("active", pause=False),
        "leader_crash": lambda: fault("leader", pause=False),
        "memory_pause": lambda: fault("memory", pause=True),
        "switch_pause": lambda: fault("active", pause=True),
        "leader_pause": lambda: fault("leader", pause=True),
    }
    shown = ["longest_stall_ms", "machine_ms", "p99_us", "ops_per_s"]
    found: dict[str, dict[str, list[float | None]]] = {}
    rack.witnesses = Witnesses()
    for _ in range(args.repeats):
        for name in filter(lambda name: re.search(args.only, name), cases):
            figures = rack.under_load(3 if name.endswith("pause") else 2, cases[name])
            for key in shown:
                found.setdefault(name, {}).setdefault(key, []).append(figures[key] and round(figures[key], 1))
            rack.heal()
    return found


def rebuild(rack: Rack, args: argparse.Namespace) -> Json:
    blade: Json = {}

    def lose_blade(case: str) -> None:
        blade.update(rack.victim("memory"))
        seen = len(rack.events("rebuilt"))
        if case == "crash":
            os.kill(blade["pid"], signal.SIGKILL)
        else:
            # `drain` would wait by asking for the whole status again and again, which costs the tenants too.
            rack.run("drain", "--no-wait", blade["name"])
        while len(rack.events("rebuilt")) == seen:
            time.sleep(0.1)

    runs = []
    for case in filter(lambda case: re.search(args.only, case), ["drain", "crash"] * args.repeats):
        before = rack.under_load(1, lambda: None)["p99_us"]
        during = rack.under_load(0, functools.partial(lose_blade, case))["p99_us"]
        gib = blade["placed_bytes"] / 2**30
        seconds = (rack.events("rebuilt")[-1]["unix_ns"] - rack.events("rebuilding")[-1]["unix_ns"]) / 1e9
        moved = {"gib": round(gib, 2), "seconds": round(seconds, 2), "gib_per_s": round(gib / seconds, 2)}
        runs.append({"case": case, **moved, "p99_us_before": round(before), "p99_us_during": round(during)})
        if case == "drain":
            rack.run("undrain", blade["name"])
        rack.heal()
    return {"rebuilds": runs}


def balance(rack: Rack, args: argparse.Namespace) -> Json:
    spec = os.path.join(rack.command[-1], "bench.toml")
    with open(spec, "w") as file:
        file.write('[class.fixed]\nplacement = "fixed"\n')
    rack.run("fate", "apply", spec)

    def pair(fate: str, second: list[str]) -> Json:
        """Regions take the pipelines in turn, so a short run in between brings the second round to the first."""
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
        return {"total_ops_per_s": total, "p50_us": round(figures["p50_us"]), "p99_us": round(figures["p99_us"])}

    found: dict[str, list[Json]] = {}
    for _ in range(args.repeats):
        for name, second in {"quiet": ["--rate=5000"], "busy": []}.items():
            for fate in ["fixed", "mirrored"]:
                found.setdefault(f"{name}_neighbour_{fate}", []).append(pair(fate, second))
    return {**found, "moves": len(rack.events("balanced"))}


def busy(rack: Rack, args: argparse.Namespace) -> Json:
    rack.witnesses = Witnesses()
    hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(args.hogs)]
    try:
        figures = rack.under_load(args.seconds, lambda: None)
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()
    deaths = [event["cause"] for event in rack.events("declared")]
    shown = {key: figures[key] for key in ["ops_per_s", "longest_stall_ms", "machine_ms"]}
    return {"seconds": args.seconds, "false_deaths": deaths, **shown}


def main() -> None:
    modes = {"stalls": stalls, "rebuild": rebuild, "balance": balance, "busy": busy}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--rate", type=int, default=2_000_000 * CORES // 32, help="operations a second")
    parser.add_argument("--size", default=f"{256 * CORES}MiB", help="memory under load")
    parser.add_argument("--clients", type=int, default=0, help="tasks that share the load, if not one for each core")
    parser.add_argument("--up", action="append", default=[], help="one more argument for `up`, as --up=--links=shared")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the cases of `stalls` or `rebuild`, such as crash")
    parser.add_argument("--seconds", type=int, default=1800, help="how long `busy` lasts")
    parser.add_argument("--hogs", type=int, default=4 * CORES, help="spinning processes that `busy` starts")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="fatewire-") as folder:
        rack = Rack(args.binary, folder, args.rate, args.size, args.clients)
        rack.run("up", "--detach", f"--processors={CORES}", f"--memory={max(4, CORES // 2)}", *args.up)
        try:
            print(json.dumps(modes[args.mode](rack, args)))
        except SystemExit:
            kept = shutil.copytree(Path(folder, "logs"), tempfile.mkdtemp(prefix="fatewire-logs-"), dirs_exist_ok=True)
            Path(kept, "events").write_text(rack.run("events"))
            print(f"the rack's events and logs are in {kept}", file=sys.stderr)
            raise
        finally:
            rack.run("down")


if __name__ == "__main__":
    main()
