#!/usr/bin/env python3
"""Slows a switch's host, silences it, or cuts it off from some others, and prints how long tenants stalled.

Each scene has a fresh rack with checked load on two processor hosts. It passes if writes are acknowledged while the fault
lasts, no task fails, no blade or processor is declared dead, and the switches do not go on deposing each other. Stalls are
only reported. Each host is a network namespace. Needs root, iproute2, nftables, vde-switch and vde-wirefilter.
"""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import Host, Hosts, Status, both_ways, run, started

HOSTS = {
    "a": Host("switches = 1", "ctl0"),
    "b": Host("switches = 1", "ctl1"),
    "c": Host("memory = 2, storage = 2", "ctl2"),
    "g": Host("memory = 2, storage = 2"),
    "d": Host("processors = 1"),
    "e": Host("processors = 1"),
}
LOADED = ["d", "e"]

# Each case needs one takeover. A busy machine may pause a switch and so cause another, but flapping causes many.
TAKEOVERS_MAX = 3

ROLES = ["active", "standby", "leader"]
RESTARTS_MAX = 20

Fault = AbstractContextManager[object]


@dataclass(frozen=True)
class Cast:
    """The rack, and the hosts of its active switch and its standby."""

    rack: Hosts
    active: str
    standby: str

    def spreading(self, host: str) -> Fault:
        """Cuts `host` off from one other after another, as a real partition does."""
        return self.rack.dropping(both_ways([host], self.rack.others(host)))


@contextlib.contextmanager
def together(*faults: Fault) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        yield


SCENES: dict[str, Callable[[Cast], Fault]] = {
    "nothing": lambda _: contextlib.nullcontext(),
    "slow-50ms": lambda it: it.rack.delaying(it.active, 50),
    "slow-100ms": lambda it: it.rack.delaying(it.active, 100),
    "slow-standby": lambda it: it.rack.delaying(it.standby, 100, 100),
    "slow-with-no-standby": lambda it: together(it.rack.unplugged(it.standby), it.rack.delaying(it.active, 50)),
    "cut-from-processors": lambda it: it.rack.dropping(both_ways([it.active], ["d"])),
    "deaf-to-processors": lambda it: it.rack.dropping([("d", it.active)]),
    "mute-to-blades": lambda it: it.rack.dropping([(it.active, "g")]),
    "cut-from-standby": lambda it: it.rack.dropping(both_ways([it.active], [it.standby])),
    "cut-from-standby-and-processors": lambda it: it.rack.dropping(both_ways([it.active], [it.standby, "d"])),
    "silent": lambda it: it.rack.unplugged(it.active),
    "silent-with-leader": lambda it: it.rack.unplugged(it.active),
    "spreading": lambda it: it.spreading(it.active),
    "spreading-with-leader": lambda it: it.spreading(it.active),
    "spreading-and-slow": lambda it: together(it.spreading(it.standby), it.rack.delaying(it.active, 50)),
}


def host_with(status: Status, role: str) -> str:
    return next((str(part["host"]) for part in status["parts"] if part["role"] == role), "")


def cast(rack: Hosts, with_leader: bool) -> Cast:
    """For `with_leader`, it restarts parts until the leader shares the active switch's host, which may not last."""
    for _ in range(RESTARTS_MAX):
        status = rack.wait_until("every role to be filled", lambda it: all(host_with(it, role) for role in ROLES))
        active, standby, leader = (host_with(status, role) for role in ROLES)
        if not with_leader or leader == active:
            return Cast(rack, active, standby)
        role = "active" if leader == standby else "leader"
        part = next(part for part in status["parts"] if part["role"] == role)
        run(rack.command(part["host"], "restart", part["name"]))
    sys.exit("the leader never shared the active switch's host")


def load(rack: Hosts, host: str, *options: str) -> subprocess.Popen[str]:
    argv = rack.command(host, "bench", "pages", "--json", *options)
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def play(rack: Hosts, scene: str, args: argparse.Namespace) -> bool:
    """Prints one line, and says whether the scene passed."""
    loads = [load(rack, host, "--size=4MiB", "--seconds=600", f"--rate={args.rate}") for host in LOADED]
    for bench in loads:
        assert bench.stderr
        if not (line := bench.stderr.readline()).startswith("measuring"):
            sys.exit(f"the load did not start: {line}")
    time.sleep(0.6)
    fault = SCENES[scene](cast(rack, with_leader=scene.endswith("leader")))
    earlier = len(rack.ask("events", "--json").splitlines())
    failures = []
    with fault:
        time.sleep(args.seconds)
        writer = load(rack, "e", "--size=64KiB", "--seconds=1", "--warm-up=0ms", "--uniform", "--depth=4")
        try:
            _, errors = writer.communicate(timeout=args.patience)
            failures += [f"a new task failed: {errors.strip()}"] if writer.returncode else []
        except subprocess.TimeoutExpired:
            writer.kill()
            failures.append("no service")
        events = [json.loads(line) for line in rack.ask("events", "--json").splitlines()[earlier:]]
    stalls = []
    for host, bench in zip(LOADED, loads, strict=True):
        bench.send_signal(signal.SIGINT)
        output, _ = bench.communicate()
        stalls += [json.loads(output)["longest_stall_ms"]] if bench.returncode == 0 else []
        failures += [f"the task on {host} failed"] if bench.returncode else []
    declared = {event.get("part") or "" for event in events if event["event"] == "declared"}
    failures += [f"{part} was declared dead" for part in sorted(declared) if part and "switch" not in part]
    takeovers = sum(event["event"] == "promoted" for event in events)
    failures += ["the switches flap"] if takeovers > TAKEOVERS_MAX else []
    figures = f"stall {max(stalls, default=float('nan')):6.0f} ms, takeovers {takeovers}"
    print(f"{'FAIL' if failures else 'ok  '} {scene:32} {'; '.join([figures, *failures])}", flush=True)
    return not failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--only", default="", help=f"a pattern for the scenes to play, among: {', '.join(SCENES)}")
    parser.add_argument("--seconds", type=float, default=2.5, help="how long a fault lasts before service is tried")
    parser.add_argument("--patience", type=float, default=60, help="how long that may take")
    parser.add_argument("--rate", type=int, default=200, help="operations a second from each processor host")
    parser.add_argument("--keep", type=Path, help="leave each scene's logs in a folder under this one")
    args = parser.parse_args()
    passed = True
    for scene in filter(lambda scene: re.search(args.only, scene), SCENES):
        if args.keep:
            args.keep.mkdir(exist_ok=True)
        with started(args.binary, HOSTS, "e", args.keep and args.keep / scene) as rack:
            passed &= play(rack, scene, args)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
