#!/usr/bin/env python3
"""Spreads one rack over network namespaces, and breaks whole hosts and the network under checked load.

Three hosts hold the controller, the switches and the blades. A fourth runs `fatewire chaos --no-faults`, whose
verdict and exit status are this script's. Links between the hosts use TLS, as they do between machines. Needs root,
iproute2 and nftables.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SERVERS = {
    "a": "switches = 1, processors = 1, memory = 2, storage = 1",
    "b": "switches = 1, processors = 1, memory = 2, storage = 1",
    "c": "processors = 1, memory = 2, storage = 1",
}
CLIENT = "d"
ADDRESS = {host: f"192.0.2.{number}" for number, host in enumerate([*SERVERS, CLIENT], 1)}
HEAL_SECONDS = 90


def namespace(host: str) -> str:
    return f"fatewire-{os.getpid()}-{host}"


def inside(host: str, *argv: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace(host)}", *argv]


def run(argv: list[str], text: str | None = None) -> str:
    return subprocess.run(argv, input=text, check=True, stdout=subprocess.PIPE, text=True).stdout


def signal_host(host: str, number: int) -> None:
    for pid in run(["ip", "netns", "pids", namespace(host)]).split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), number)


@contextlib.contextmanager
def network() -> Iterator[None]:
    """A namespace for each host, on a bridge in one more. Nothing leaves them."""
    with contextlib.ExitStack() as stack:
        for host in ["hub", *ADDRESS]:
            run(["ip", "netns", "add", namespace(host)])
            stack.callback(run, ["ip", "netns", "delete", namespace(host)])
            stack.callback(signal_host, host, signal.SIGKILL)
        run(inside("hub", "ip", "link", "add", "hub", "up", "type", "bridge"))
        for host, address in ADDRESS.items():
            wire = f"link add to-{host} up master hub type veth peer name wire netns {namespace(host)}"
            run(inside("hub", "ip", "-batch", "-"), wire)
            run(inside(host, "ip", "-batch", "-"), f"link set lo up\naddr add {address}/24 dev wire\nlink set wire up")
        yield


@contextlib.contextmanager
def dropping(pairs: list[tuple[str, str]]) -> Iterator[None]:
    """Loses every packet from the first of a pair to the second."""
    for to in {to for _, to in pairs}:
        sources = ", ".join(ADDRESS[source] for source, other in pairs if other == to)
        rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} drop;"
        run(inside(to, "nft", "-f", "-"), f"table ip cut {{\nchain cut {{\n{rule}\n}}\n}}\n")
    yield
    for to in {to for _, to in pairs}:
        run(inside(to, "nft", "delete", "table", "ip", "cut"))


def both_ways(side: list[str], others: list[str]) -> list[tuple[str, str]]:
    return [pair for one in side for other in others for pair in [(one, other), (other, one)]]


class Rack:
    """The hosts' shares of the rack, and what can befall them."""

    def __init__(self, binary: str, folder: Path, dice: random.Random) -> None:
        self.binary, self.folder, self.dice = binary, folder, dice
        self.topology = folder / "topology.toml"
        lines = ["pipelines = 2"]
        for index, (host, share) in enumerate([*SERVERS.items(), (CLIENT, "processors = 3")]):
            lines += [f"[hosts.{host}]", f'address = "{ADDRESS[host]}"', f"racks.0 = {{ {share} }}"]
            lines += [f'controllers = ["ctl{index}"]'] if host in SERVERS else []
        self.topology.write_text("\n".join(lines))
        run([binary, "credentials", "--topology", str(self.topology)])

    def command(self, host: str, *args: str) -> list[str]:
        return inside(host, self.binary, "--dir", str(self.folder / host), *args)

    def up(self, *hosts: str) -> None:
        starts = [self.command(host, "up", "--detach", f"--topology={self.topology}", "--host", host) for host in hosts]
        for start in [subprocess.Popen(argv, stdout=subprocess.DEVNULL) for argv in starts]:
            if start.wait():
                sys.exit("a host did not come up")

    def await_health(self) -> None:
        deadline = time.monotonic() + HEAL_SECONDS
        while True:
            argv = self.command(CLIENT, "status", "--json")
            answer = subprocess.run(argv, check=False, capture_output=True, text=True)
            status = json.loads(answer.stdout or '{"stale": true}')
            if not status.get("stale") and all(part["state"] == "live" for part in status["parts"]):
                stores = [*status["regions"], *status["volumes"]]
                if all(store["state"] not in ("degraded", "unavailable") for store in stores):
                    return
            if time.monotonic() > deadline:
                sys.exit(f"the rack did not heal:\n{answer.stdout}{answer.stderr}")
            time.sleep(0.3)

    def linger(self) -> None:
        """From a blip that no timeout notices to several silence timeouts."""
        time.sleep(self.dice.choice([0.05, 0.4, 0.9, 1.2, 2, 4]))

    def cut(self, pairs: list[tuple[str, str]]) -> None:
        with dropping(pairs):
            self.linger()

    def pause(self, host: str) -> None:
        signal_host(host, signal.SIGSTOP)
        self.linger()
        signal_host(host, signal.SIGCONT)

    def lose(self, host: str, others: list[str], disk_too: bool) -> None:
        """The host goes dark, closing nothing."""
        with dropping(both_ways([host], others)):
            signal_host(host, signal.SIGKILL)
            self.linger()
        if disk_too:
            shutil.rmtree(self.folder / host)
        self.up(host)

    def fault(self) -> None:
        host = self.dice.choice(list(SERVERS))
        others = [other for other in ADDRESS if other != host]
        peer = self.dice.choice(others)
        faults: dict[str, Callable[[], None]] = {
            "is cut off": lambda: self.cut(both_ways([host], others)),
            "is deaf": lambda: self.cut([(other, host) for other in others]),
            "is mute": lambda: self.cut([(host, other) for other in others]),
            f"is cut from {peer}": lambda: self.cut(both_ways([host], [peer])),
            "is cut off with the client": lambda: self.cut(both_ways([host, CLIENT], others[:-1])),
            "pauses": lambda: self.pause(host),
            "goes dark": lambda: self.lose(host, others, disk_too=False),
            "is replaced": lambda: self.lose(host, others, disk_too=True),
        }
        name = self.dice.choice(list(faults))
        print(f"{time.strftime('%T')} {host} {name}", file=sys.stderr)
        faults[name]()
        time.sleep(1.5)
        self.await_health()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    parser.add_argument("chaos", nargs="*", help="more arguments for `fatewire chaos`, after --")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory(prefix="fatewire-") as scratch, network():
        folder = args.keep or Path(scratch)
        folder.mkdir(exist_ok=True)
        rack = Rack(args.binary, folder, random.Random(args.seed))
        rack.up(*ADDRESS)
        rack.await_health()
        end = time.monotonic() + args.seconds
        load = ["chaos", "--no-faults", f"--seed={args.seed}", f"--seconds={args.seconds}", *args.chaos]
        chaos = subprocess.Popen(rack.command(CLIENT, *load))
        time.sleep(2)
        while time.monotonic() < end - 5 and chaos.poll() is None:
            rack.fault()
        status = chaos.wait()
        (folder / "events.log").write_text(run(rack.command(CLIENT, "events")))
        return status


if __name__ == "__main__":
    sys.exit(main())
