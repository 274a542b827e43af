#!/usr/bin/env python3
"""Spreads one rack over network namespaces, and breaks whole hosts and the network under checked load.

Three hosts hold the controller, the switches and the blades. A fourth runs `fatewire chaos --no-faults`, whose
verdict and exit status are this script's. Links between the hosts use TLS, as they do between machines. Needs root,
iproute2, nftables, vde-switch and vde-wirefilter.
"""

import argparse
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import for_mirrored_classes
from harness.namespaces import Host, Hosts, Status, both_ways, signal_host, started

SERVERS = {
    "a": Host("switches = 1, processors = 1, memory = 2, storage = 1", "ctl0"),
    "b": Host("switches = 1, processors = 1, memory = 2, storage = 1", "ctl1"),
    "c": Host("processors = 1, memory = 2, storage = 1", "ctl2"),
}
CLIENT = "d"


def active_host(status: Status) -> str | None:
    return next((str(part["host"]) for part in status["parts"] if part["role"] == "active"), None)


def epochs(status: Status) -> dict[str, int]:
    """The epoch of each blade and processor."""
    return {part["name"]: part["epoch"] for part in status["parts"] if part["kind"] not in ("switch", "controller")}


class Faults:
    """Random faults, on one host at a time."""

    def __init__(self, rack: Hosts, dice: random.Random) -> None:
        self.rack, self.dice = rack, dice

    def linger(self) -> None:
        """Sleeps for a random time, from too short for any timeout up to several silence timeouts."""
        time.sleep(self.dice.choice([0.05, 0.4, 0.9, 1.2, 2, 4]))

    def cut(self, pairs: list[tuple[str, str]]) -> None:
        with self.rack.dropping(pairs):
            self.linger()

    def pause(self, host: str) -> None:
        signal_host(host, signal.SIGSTOP)
        self.linger()
        signal_host(host, signal.SIGCONT)

    def slow_down(self, host: str) -> None:
        with self.rack.delaying(host, self.dice.choice([20, 50, 100]), self.dice.choice([0, 50])):
            self.linger()

    def flap(self, host: str, cuts: Sequence[float]) -> None:
        """Unplugs a host several times, each for one of these numbers of seconds."""
        for _ in range(self.dice.randint(3, 8)):
            with self.rack.unplugged(host):
                time.sleep(self.dice.choice(cuts))
            time.sleep(self.dice.choice([0.3, 0.6, 1]))

    def blink(self, host: str) -> None:
        """Makes cuts that are too short to kill anything."""
        before = self.rack.await_health()
        self.flap(host, [0.05, 0.1, 0.3, 0.5])
        time.sleep(1.5)
        self.require_no_death(before, f"short cuts of {host}")

    def require_no_death(self, before: Status, fault: str) -> None:
        after = epochs(self.rack.await_health())
        if dead := sorted(name for name, epoch in epochs(before).items() if epoch != after[name]):
            sys.exit(f"{', '.join(dead)} died of {fault}")

    def spare_everyone(self) -> None:
        """Cuts the active switch's host off from the client's host only. A takeover restores service, so no blade may
        die.
        """
        status = self.rack.wait_until("a standby", lambda it: any(part["role"] == "standby" for part in it["parts"]))
        host = active_host(status)
        assert host
        with self.rack.dropping(self.dice.choice([[(host, CLIENT)], [(CLIENT, host)], both_ways([host], [CLIENT])])):
            time.sleep(2)
            self.rack.wait_until("a takeover", lambda it: active_host(it) not in (host, None))
        self.require_no_death(status, f"a cut between {host} and {CLIENT}, which a takeover mends")

    def lose(self, host: str, disk_too: bool) -> None:
        with self.rack.without_power(host, disk_too):
            self.linger()

    def play_one(self) -> None:
        host = self.dice.choice(list(SERVERS))
        others = self.rack.others(host)
        peer = self.dice.choice(others)
        faults: dict[str, Callable[[], None]] = {
            "is cut off": lambda: self.cut(both_ways([host], others)),
            "is deaf": lambda: self.cut([(other, host) for other in others]),
            "is mute": lambda: self.cut([(host, other) for other in others]),
            f"is cut from {peer}": lambda: self.cut(both_ways([host], [peer])),
            "is cut off with the client": lambda: self.cut(both_ways([host, CLIENT], others[:-1])),
            "is slow": lambda: self.slow_down(host),
            f"cannot send to {peer}": lambda: self.cut([(host, peer)]),
            "looks on as the active switch is cut from the client": self.spare_everyone,
            "blinks": lambda: self.blink(host),
            "looks on as the client blinks": lambda: self.blink(CLIENT),
            "flaps": lambda: self.flap(host, [0.1, 0.5, 0.9, 1.5]),
            "pauses": lambda: self.pause(host),
            "goes dark": lambda: self.lose(host, disk_too=False),
            "is replaced": lambda: self.lose(host, disk_too=True),
        }
        name = self.dice.choice(list(faults))
        print(f"{time.strftime('%T')} {host} {name}", file=sys.stderr)
        faults[name]()
        time.sleep(1.5)
        self.rack.await_health()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    parser.add_argument("--disk-memory", action="store_true", help="keep every region's second copy on a disk")
    parser.add_argument("--compress", action="store_true", help="write pages that compress, and have the ports pack them")
    parser.add_argument("chaos", nargs="*", help="more arguments for `fatewire chaos`, after --")
    args = parser.parse_args()
    servers = {name: Host(f"{it.share}, disk_memory = {args.disk_memory:d}", it.controller) for name, it in SERVERS.items()}
    with started(args.binary, {**servers, CLIENT: Host("processors = 3")}, CLIENT, args.keep) as rack:
        if keys := 'second_copy = "disk"\n' * args.disk_memory + "compress = true\n" * args.compress:
            (rack.folder / "fate.toml").write_text(for_mirrored_classes(keys))
            rack.ask("fate", "apply", str(rack.folder / "fate.toml"))
        faults = Faults(rack, random.Random(args.seed))
        end = time.monotonic() + args.seconds
        load = ["chaos", "--no-faults", f"--seed={args.seed}", f"--seconds={args.seconds}", *args.chaos]
        load += ["--compressible"] * args.compress
        chaos = subprocess.Popen(rack.command(CLIENT, *load))
        time.sleep(2)
        while time.monotonic() < end - 5 and chaos.poll() is None:
            faults.play_one()
        status = chaos.wait()
        (rack.folder / "events.log").write_text(rack.ask("events"))
        return status


if __name__ == "__main__":
    sys.exit(main())
