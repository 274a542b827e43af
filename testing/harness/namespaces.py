"""One rack on several hosts, each of which is a network namespace of this machine.

Needs root, iproute2 and nftables, and for slow links vde-switch and vde-wirefilter.
"""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.driver import Rack, send

PATIENCE_SECONDS = 90

Status = dict[str, Any]


@dataclass(frozen=True)
class Host:
    """A host's share of the rack, in the words of a topology file, its controller replica if it has one, and its
    cores if it has its own.
    """

    share: str
    controller: str | None = None
    cores: tuple[int, ...] = ()


def namespace(host: str) -> str:
    return f"fatewire-{os.getpid()}-{host}"


def inside(host: str, *argv: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace(host)}", *argv]


def on_cores(cores: Sequence[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))] if cores else []


def run(argv: list[str], text: str | None = None) -> str:
    return subprocess.run(argv, input=text, check=True, stdout=subprocess.PIPE, text=True).stdout


def signal_host(host: str, number: int) -> list[int]:
    """Signals every process on a host, and returns them."""
    pids = list(map(int, run(["ip", "netns", "pids", namespace(host)]).split()))
    for pid in pids:
        send(pid, number)
    return pids


@contextlib.contextmanager
def wired(hub: str, addresses: dict[str, str], own_wires: Mapping[str, Callable[[str], None]]) -> Iterator[None]:
    """Makes a namespace for each host, and joins them by a bridge in one more. Their processes end with the block.

    A host in `own_wires` has a function that makes both ends of its link, in place of a veth pair.
    """
    with contextlib.ExitStack() as stack:
        for host in [hub, *addresses]:
            run(["ip", "netns", "add", namespace(host)])
            stack.callback(run, ["ip", "netns", "delete", namespace(host)])
            stack.callback(signal_host, host, signal.SIGKILL)
        run(inside(hub, "ip", "link", "add", "hub", "up", "type", "bridge"))
        for host, address in addresses.items():
            if host in own_wires:
                own_wires[host](host)
                wire = f"link set to-{host} up master hub"
            else:
                wire = f"link add to-{host} up master hub type veth peer name wire netns {namespace(host)}"
            run(inside(hub, "ip", "-batch", "-"), wire)
            run(inside(host, "ip", "-batch", "-"), f"link set lo up\naddr add {address}/24 dev wire\nlink set wire up")
        yield


def kill_host(host: str) -> None:
    """Returns once every process has exited. On a crowded core that can take a second, in which it keeps its ports."""
    with contextlib.ExitStack() as stack:
        for pid in run(["ip", "netns", "pids", namespace(host)]).split():
            with contextlib.suppress(ProcessLookupError):
                stack.callback(os.close, process := os.pidfd_open(int(pid)))
                stack.callback(select.select, [process], [], [], PATIENCE_SECONDS)
        signal_host(host, signal.SIGKILL)


def both_ways(side: list[str], others: list[str]) -> list[tuple[str, str]]:
    return [pair for one in side for other in others for pair in [(one, other), (other, one)]]


def is_healthy(status: Status) -> bool:
    stores = [*status["regions"], *status["volumes"]]
    whole = all(store["state"] not in ("degraded", "unavailable") for store in stores)
    idle = all(rack["degraded_groups"] == 0 for rack in status["racks"])
    return whole and idle and all(part["state"] == "live" for part in status["parts"])


class Hosts:
    """The hosts of one rack, and the faults that they and their network can have. `ask` runs commands on `client`."""

    def __init__(self, binary: str, folder: Path, hosts: dict[str, Host], client: str, pipelines: int) -> None:
        self.binary, self.folder, self.client, self.hosts = binary, folder, client, hosts
        self.hub = f"hub-{client}"
        self.address = {name: f"192.0.2.{number}" for number, name in enumerate(hosts, 1)}
        self.topology = folder / "topology.toml"
        lines = [f"pipelines = {pipelines}"]
        for name, host in hosts.items():
            lines += [f"[hosts.{name}]", f'address = "{self.address[name]}"', f"racks.0 = {{ {host.share} }}"]
            lines += [f'controllers = ["{host.controller}"]'] if host.controller else []
        self.topology.write_text("\n".join(lines))
        run([binary, "credentials", "--topology", str(self.topology)])

    def others(self, host: str) -> list[str]:
        return [other for other in self.address if other != host]

    def seen_from(self, host: str) -> Rack:
        """Returns a driver whose commands run in the host's namespace."""
        return Rack(self.binary, self.folder / host, prefix=[*on_cores(self.hosts[host].cores), *inside(host)])

    def command(self, host: str, *args: str) -> list[str]:
        return [*self.seen_from(host).command, *args]

    def ask(self, *args: str) -> str:
        return self.seen_from(self.client).must(*args)

    def up(self, *hosts: str) -> None:
        starts = [self.command(host, "up", "--detach", f"--topology={self.topology}", "--host", host) for host in hosts]
        for start in [subprocess.Popen(argv, stdout=subprocess.DEVNULL) for argv in starts]:
            if start.wait():
                sys.exit("a host did not come up")

    def wait_until(self, what: str, holds: Callable[[Status], bool]) -> Status:
        """The first status that a controller majority confirms and for which `holds` is true."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            answer = self.seen_from(self.client).call("status", "--json")
            status: Status = json.loads(answer.stdout or '{"stale": true}')
            if not status.get("stale") and holds(status):
                return status
            if time.monotonic() > deadline:
                sys.exit(f"waited in vain for {what}:\n{answer.stdout}{answer.stderr}")
            time.sleep(0.3)

    def await_health(self) -> Status:
        return self.wait_until("the rack to heal", is_healthy)

    @contextlib.contextmanager
    def dropping(self, pairs: list[tuple[str, str]]) -> Iterator[None]:
        """Drops every packet from the first host of each pair to the second, for the duration of the block."""
        for to in {to for _, to in pairs}:
            sources = ", ".join(self.address[source] for source, other in pairs if other == to)
            rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} drop;"
            run(inside(to, "nft", "-f", "-"), f"table ip cut {{\nchain cut {{\n{rule}\n}}\n}}\n")
        yield
        for to in {to for _, to in pairs}:
            run(inside(to, "nft", "delete", "table", "ip", "cut"))

    @contextlib.contextmanager
    def damaging(self, loses_one_in: int, alters_one_in: int) -> Iterator[dict[str, int]]:
        """Drops packets between hosts at random, and changes a byte in others so that TCP's checksum still passes.
        After the block, the dictionary has their numbers.
        """
        rules = f"""table ip damage {{
            counter lost {{}}
            counter altered {{}}
            chain damage {{
                type filter hook input priority 0
                iifname wire numgen random mod {loses_one_in} == 0 counter name lost drop
                iifname wire meta l4proto tcp numgen random mod {alters_one_in} == 0 jump alter
            }}
            chain alter {{
                meta length gt 1000 numgen random mod 2 == 0 @ih,6400,16 set 0x5a5a counter name altered return
                meta length gt 80 @ih,96,16 set 0x5a5a counter name altered
            }}
        }}
        """
        for host in self.hosts:
            run(inside(host, "nft", "-f", "-"), rules)
        counts = {"lost": 0, "altered": 0}
        yield counts
        for host in self.hosts:
            for row in json.loads(run(inside(host, "nft", "--json", "list", "counters")))["nftables"][1:]:
                counts[row["counter"]["name"]] += row["counter"]["packets"]
            run(inside(host, "nft", "delete", "table", "ip", "damage"))

    @contextlib.contextmanager
    def unplugged(self, host: str) -> Iterator[None]:
        """Cuts the host off from all others in the same instant."""
        run(inside(self.hub, "ip", "link", "set", f"to-{host}", "nomaster"))
        yield
        run(inside(self.hub, "ip", "link", "set", f"to-{host}", "master", "hub"))

    @contextlib.contextmanager
    def losing(self, host: str, one_in: int) -> Iterator[None]:
        """Drops packets to and from the host at random."""
        rules = "".join(f'{side} "to-{host}" meta protocol ip numgen random mod {one_in} == 0 drop; ' for side in ("iifname", "oifname"))
        run(inside(self.hub, "nft", "-f", "-"), f"table bridge loss {{ chain loss {{ type filter hook forward priority 0; {rules}}}; }}")
        yield
        run(inside(self.hub, "nft", "delete", "table", "bridge", "loss"))

    @contextlib.contextmanager
    def narrowed(self, host: str, megabits: int, queue_kib: int) -> Iterator[None]:
        """Limits what the host sends and receives. Each way has one queue, which heeds no packet's class."""
        ends = [(host, "wire"), (self.hub, f"to-{host}")]
        limits = "rate", f"{megabits}mbit", "burst", "96k", "limit", f"{queue_kib}k"
        for place, device in ends:
            run(inside(place, "tc", "qdisc", "add", "dev", device, "root", "tbf", *limits))
        yield
        for place, device in ends:
            run(inside(place, "tc", "qdisc", "delete", "dev", device, "root"))

    @contextlib.contextmanager
    def delaying(self, host: str, sent_ms: int, received_ms: int = 0) -> Iterator[None]:
        """Delays what the host sends and receives. Its link takes a detour, since not every kernel has netem."""
        near, far, detour = f"near-{host}", f"far-{host}", f"via-{host}"

        def configure(*lines: str) -> None:
            run(inside(self.hub, "ip", "-batch", "-"), "\n".join(lines))

        with contextlib.ExitStack() as stack:

            def start(*argv: str) -> None:
                command = inside(self.hub, *argv)
                process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
                stack.callback(process.kill)

            def await_carrier(tap: str) -> None:
                deadline = time.monotonic() + PATIENCE_SECONDS
                while "state forwarding" not in run(inside(self.hub, "bridge", "link", "show", "dev", tap)):
                    if time.monotonic() > deadline:
                        sys.exit(f"nothing has opened {tap}")
                    time.sleep(0.02)

            configure(f"link add {detour} up type bridge", *(f"tuntap add {tap} mode tap" for tap in (near, far)))
            stack.callback(configure, *(f"link delete {device}" for device in (near, far, detour)))
            configure(f"link set {near} up master {detour}", f"link set {far} up master hub")
            plug = stack.enter_context(tempfile.TemporaryDirectory(prefix="fatewire-")) + "/plug"
            start("vde_switch", "--hub", "--tap", near, "--sock", plug)
            await_carrier(near)
            start("wirefilter", "-v", f"{plug}:tap://{far}", "-d", f"LR{sent_ms}", "-d", f"RL{received_ms}")
            await_carrier(far)
            configure(f"link set to-{host} master {detour}")
            stack.callback(configure, f"link set to-{host} master hub")
            yield

    @contextlib.contextmanager
    def without_power(self, host: str, disk_too: bool = False) -> Iterator[None]:
        """Simulates a power cut, in which the host closes no connection. With `disk_too`, it restarts with an empty
        folder.
        """
        with self.dropping(both_ways([host], self.others(host))):
            kill_host(host)
            yield
        if disk_too:
            shutil.rmtree(self.folder / host)
        self.up(host)


@contextlib.contextmanager
def started(binary: str, hosts: dict[str, Host], client: str, keep: Path | None, pipelines: int = 2) -> Iterator[Hosts]:
    """Starts a rack, and yields it once it is healthy. The hosts are joined by a bridge in one more namespace, and are
    isolated.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with contextlib.ExitStack() as stack:
        folder = keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fatewire-")))
        folder.mkdir(exist_ok=True)
        rack = Hosts(binary, folder, hosts, client, pipelines)
        stack.enter_context(wired(rack.hub, rack.address, {}))
        rack.up(*hosts)
        rack.await_health()
        yield rack
