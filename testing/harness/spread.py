"""A throwaway cluster on several hosts, each of which is a network namespace."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from typing import Any, NoReturn, Self

from harness.cluster import Cluster
from harness.driver import has_exited
from harness.namespaces import inside, namespace, signal_host, wired
from harness.processes import PIPED, sh
from harness.rack import Rack
from harness.waiting import wait


class SpreadRack(Rack):
    """`shares` has each host's lines of the topology. The hosts in `later` are wired, but not started. What a `slow`
    host sends is late by `delay.value` seconds.

    `rack[host]` runs commands on that host. The rack's own run on `home`, or else on the first.
    """

    host_type = Cluster

    def __init__(
        self,
        shares: dict[str, str],
        head: str = "pipelines = 2",
        later: Sequence[str] = (),
        slow: Sequence[str] = (),
        home: str | None = None,
    ) -> None:
        self.home = home or next(iter(shares))
        super().__init__(name=self.home)
        self.env = dict(os.environ)
        self.shares, self.head, self.slow, self.delay = dict(shares), head, slow, multiprocessing.Value("d", 0)
        self.address = {host: f"192.0.2.{number}" for number, host in enumerate([*shares, *later], 1)}
        self.network = contextlib.ExitStack()
        self.carriers: list[multiprocessing.Process] = []

    def __enter__(self) -> Self:
        self.network.enter_context(wired("hub", self.address, dict.fromkeys(self.slow, self._lay_slow_wire)))
        self.write_topology()
        self.up(*self.shares)
        return self

    def __getitem__(self, host: str) -> Cluster:
        return self.host_type(self.root / host, inside(host))

    def argv(self, *words: object) -> list[str]:
        return self[self.home].argv(*words)

    def write_topology(self, **moved: str) -> None:
        """`moved` names the machine of each host that is no longer on its own."""
        lines = [self.head]
        for host, share in self.shares.items():
            lines += [f"[hosts.{host}]", f'address = "{self.address[moved.get(host, host)]}"', share]
        (self.root / "topology.toml").write_text("\n".join(lines) + "\n")
        sh(self.binary, "credentials", "--topology", self.root / "topology.toml")

    def up(self, *hosts: Any) -> list[tuple[str, int]]:
        """Starts hosts at once, and returns the output and the status of each one's `up`."""
        words = "up", "--detach", "--topology", self.root / "topology.toml", "--host"
        starts = [subprocess.Popen(self[host].argv(*words, host), **PIPED) for host in hosts]
        return [(start.communicate(timeout=60)[0].strip(), start.returncode) for start in starts]

    def cut_power(self, host: str) -> None:
        pids = signal_host(host, signal.SIGKILL)
        wait(lambda: all(map(has_exited, pids)), 10, 0.01)

    def nft(self, host: str, rules: str) -> None:
        sh(*inside(host, "nft", "-f", "-"), input=rules)

    def cut(self, ones: Sequence[str], others: Sequence[str], both_ways: bool = True) -> None:
        """Drops every packet from `ones` to `others`, and back."""
        for sources, targets in [(ones, others), (others, ones)][: 1 + both_ways]:
            for to in targets:
                self._filter(to, "i", sources, "drop")

    def drop(self, source: str, to: str, how: str = "drop") -> None:
        """Stops one host's packets to another, in a chain `from_SOURCE` of their own. `how` is in nft's words."""
        self._filter(to, f"from_{source}", [source], how)

    def heal(self) -> None:
        for host in self.address:
            self.nft(host, "flush ruleset")

    def stop(self) -> None:
        with self.network:
            for process in self.started:
                process.send_signal(self.last_signal)
            for host in self.address:
                self.cut_power(host)
            for carrier in self.carriers:
                carrier.kill()

    def _filter(self, host: str, chain: str, sources: Sequence[str], how: str) -> None:
        rules = " ".join(f"ip saddr {self.address[source]} {how};" for source in sources)
        self.nft(host, f"table ip cut {{ chain {chain} {{ type filter hook input priority 0; {rules} }}; }}")

    def _lay_slow_wire(self, host: str) -> None:
        ends = _tap(host, "wire"), _tap("hub", f"to-{host}")
        carrier = multiprocessing.Process(target=_carry, args=(*ends, self.delay), daemon=True)
        carrier.start()
        self.carriers.append(carrier)


def _tap(host: str, name: str) -> int:
    tap, first_name = os.open("/dev/net/tun", os.O_RDWR), f"tap{os.getpid()}"
    fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH", first_name.encode(), 0x1002))  # TUNSETIFF: a tap, bare frames
    sh("ip", "link", "set", first_name, "netns", namespace(host), "name", name)
    sh(*inside(host, "ip", "link", "set", name, "up"))
    return tap


def _carry(inner: int, outer: int, delay: Any) -> NoReturn:
    """Copies frames between two taps, and delays those that leave the host."""
    late: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        for tap in select.select([inner, outer], [], [], max(0, late[0][0] - time.monotonic()) if late else 1)[0]:
            frame = os.read(tap, 65536)
            if tap == inner:
                late.append((time.monotonic() + delay.value, frame))
            else:
                os.write(inner, frame)
        while late and late[0][0] <= time.monotonic():
            os.write(outer, late.popleft()[1])
