#!/usr/bin/env python3
"""Checks a fleet with one rack on each machine: load alone kills nothing, and a blade's death kills exactly its domain.

`prepare` writes a topology and its credentials into a folder. Copy that folder to every machine, and start `play` on each
with the same times. The machines do not otherwise talk, so their wall clocks must agree to some milliseconds.

1. From --start, for --busy seconds, every core spins beside checked pages and `chaos --no-faults`. Each machine counts its
   rack's elections, takeovers and deaths, which must all be zero.
2. --gap seconds later every rack loses a memory blade under `bench fate`, and the first replica is killed at that moment.
   Exactly the domains must die, with their notices in time, bystanders must read what they wrote, and a scrub must pass.

Each machine prints one line of JSON, and exits with 1 if its list of failures is not empty. Its parts stay up.
"""

import argparse
import datetime
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

REPLICAS = 5
# Time for the last checks of the busy phase, which read everything back.
PATIENCE_SECONDS = 120

Json = dict[str, Any]


def prepare(args: argparse.Namespace) -> int:
    """The first five machines have the replicas, and the last --racks have the racks."""
    lines = [f"pipelines = {args.pipelines}"]
    for index, address in enumerate(args.addresses):
        rack = index - (len(args.addresses) - args.racks)
        lines += [f"[hosts.m{index}]", f'address = "{address}"']
        lines += [f'controllers = ["ctl{index}"]'] if index < REPLICAS else []
        lines += [f"racks.{rack} = {{ {args.share} }}"] if rack >= 0 else []
    args.folder.mkdir(parents=True, exist_ok=True)
    (args.folder / "topology.toml").write_text("\n".join(lines) + "\n")
    return subprocess.run(
        [args.binary, "credentials", "--topology", args.folder / "topology.toml"], check=False
    ).returncode


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.host = args, f"m{args.index}"
        self.failures: list[str] = []
        self.result: Json = {"host": self.host, "failures": self.failures}
        topology = f"--topology={args.folder / 'topology.toml'}"
        self.ask("up", "--detach", topology, "--host", self.host, f"--wait={PATIENCE_SECONDS}s")
        self.parts = [part for part in self.ask("status")["parts"] if part["host"] == self.host]
        self.rack = next((part["rack"] for part in self.parts if part["kind"] == "switch"), None)

    def start(self, *words: object) -> subprocess.Popen[bytes]:
        argv = [self.args.binary, "--dir", self.args.dir, "--json", *words]
        return subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE)

    def finish(self, what: str, process: subprocess.Popen[bytes]) -> Any:
        output, _ = process.communicate()
        self.require(process.returncode == 0, f"{what} exited with {process.returncode}")
        return json.loads(output or "{}")

    def ask(self, *words: object) -> Any:
        return self.finish(str(words[0]), self.start(*words))

    def require(self, holds: bool, failure: str) -> None:
        self.failures += [] if holds else [failure]

    def load(self, seconds: int) -> subprocess.Popen[bytes]:
        return self.start("bench", "pages", "--size=256MiB", f"--rate={self.args.rate}", f"--seconds={seconds}")

    def census(self) -> tuple[int, dict[str, tuple[int, bool]]]:
        """The rack's Raft term, and each of its blades' and switches' epoch and whether it is dead."""
        replicas = self.ask("controller", "list", "--rack", self.rack)
        parts = [part for part in self.ask("status", "--rack", self.rack)["parts"] if part["kind"] != "controller"]
        term = max(raft["term"] for replica in replicas for raft in replica["racks"])
        return term, {part["name"]: (part["epoch"], part["state"] == "dead") for part in parts}

    def count(self, before: tuple[int, dict[str, tuple[int, bool]]]) -> Json:
        """Counts the elections, takeovers and deaths since `before`. Each takeover shows as the death of the old
        switch.
        """
        term, after = self.census()
        deaths = {name: epoch + dead - before[1][name][0] - before[1][name][1] for name, (epoch, dead) in after.items()}
        takeovers = sum(count for name, count in deaths.items() if "switch" in name)
        return {"elections": term - before[0], "takeovers": takeovers, "deaths": sum(deaths.values()) - takeovers}

    def be_busy(self) -> None:
        args = self.args
        self.require(time.time() < args.start, "the machine was not up by --start")
        sleep_until(args.start)
        spin = ["timeout", str(args.busy), "sh", "-c", "while :; do :; done"]
        spinners = [subprocess.Popen(spin) for _ in range(args.spinners)]
        if self.rack is not None:
            before = self.census()
            chaos = self.start("chaos", "--no-faults", f"--seed={args.index}", f"--seconds={args.busy}")
            pages = self.finish("the busy load", self.load(args.busy))
            counts = self.count(before)
            self.failures += [f"{count} needless {what}" for what, count in counts.items() if count]
            broken = self.finish("chaos", chaos).get("broken")
            self.result["busy"] = {**counts, "broken": broken, "longest_stall_ms": pages.get("longest_stall_ms")}
        for spinner in spinners:
            spinner.wait()

    def lose_parts(self) -> None:
        args = self.args
        moment = args.start + args.busy + args.gap
        if self.rack is not None:
            before = self.census()
            when = datetime.datetime.fromtimestamp(moment, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
            fate = self.start("bench", "fate", f"--tasks={args.tasks}", "--rate=5000", f"--at={when}")
        for part in self.parts:
            if part["name"] == "ctl0":
                sleep_until(moment)
                os.kill(part["pid"], signal.SIGKILL)
        if self.rack is not None:
            figures = self.finish("bench fate", fate)
            figures.pop("runs", None)
            counts = self.count(before)
            self.result["loss"] = {**counts, **figures}
            # A killed leader cannot report the time of its verdict. The benchmark gives that uncertainty as
            # `unwitnessed_ms`.
            notice_ms = figures.get("declared_to_last_notice_ms", 0) - figures.get("unwitnessed_ms", 0)
            self.require(notice_ms <= 50, f"the last notice took {notice_ms} ms")
            self.require((counts["takeovers"], counts["deaths"]) == (0, 1), f"more than one part died: {counts}")
            self.finish("the load after the loss", self.load(2))
            self.ask("scrub", "--rack", self.rack)


def play(args: argparse.Namespace) -> int:
    machine = Machine(args)
    try:
        machine.be_busy()
        machine.lose_parts()
    finally:
        print(json.dumps(machine.result), flush=True)
    return 1 if machine.failures else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--folder", required=True, type=Path, help="for the topology and the credentials")
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("prepare")
    step.add_argument(
        "addresses", nargs="+", help="every machine; give five more than --racks to keep the replicas apart"
    )
    step.add_argument("--racks", type=int, default=24)
    step.add_argument(
        "--share", default="switches = 2, processors = 4, memory = 6, storage = 3", help="one rack's parts"
    )
    step.add_argument("--pipelines", type=int, default=2)
    step.set_defaults(step=prepare)
    step = steps.add_parser("play")
    step.add_argument("index", type=int, help="this machine's place among the addresses, from 0")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--start", required=True, type=int, help="a Unix time by which every machine is up")
    step.add_argument("--busy", type=int, default=600)
    step.add_argument("--gap", type=int, default=PATIENCE_SECONDS)
    step.add_argument("--rate", type=int, default=20_000, help="checked page operations a second in each rack")
    step.add_argument("--tasks", type=int, default=200, help="the processes that map the blade that dies")
    step.add_argument("--spinners", type=int, default=len(os.sched_getaffinity(0)))
    step.set_defaults(step=play)
    args = parser.parse_args()
    return int(args.step(args))


if __name__ == "__main__":
    sys.exit(main())
