"""A client that checks every answer against what the server has acknowledged."""

import collections
import contextlib
import ctypes
import random
import threading
import time
from collections.abc import Sequence

from harness import until
from harness.namespaces import namespace

from moves.servers import LIFE, Connection, Server

BATCH = 50
# It connects anew this often, to any address. So it would meet a second copy.
ROUNDS_PER_CONNECTION = 50


class Client:
    """Reads and overwrites a server's values at whichever of `addresses` answers, from the network of `host`.

    `wrong` lists the broken promises. A server that has started afresh is counted in `cold`, and loaded again under a new `life`.
    `gap` is the longest time between two answers since it was last set to zero.
    """

    def __init__(self, server: Server, addresses: Sequence[str] = ("127.0.0.1",), host: str | None = None) -> None:
        self.server, self.addresses, self.host = server, list(addresses), host
        self.life, self.cold, self.answers, self.gap, self.last = 0, -1, 0, 0.0, 0.0
        self.wrong: list[str] = []
        self.versions: dict[int, int] = {}
        # A write that got no answer may take effect once, at any time.
        self.unanswered: dict[int, set[int]] = collections.defaultdict(set)
        self.is_done, self.is_loading, self.wants_all = False, False, False
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()
        self.await_answer()

    def await_answer(self) -> None:
        count = self.answers + 1
        until("an answer", lambda: self.answers > count, 120 + self.server.keys * self.server.value_bytes / 20e6, 0.01)

    def check_all(self) -> None:
        self.wants_all = True
        seconds = 120 + self.server.keys * self.server.value_bytes / 20e6
        until("every key to be read", lambda: not self.wants_all, seconds, 0.01)

    def close(self) -> None:
        self.is_done = True
        self.thread.join(30)

    def work(self) -> None:
        if self.host:
            with open(f"/run/netns/{namespace(self.host)}") as network:
                ctypes.CDLL(None).setns(network.fileno(), 0)
        while not self.is_done:
            try:
                with contextlib.closing(Connection(self.addresses[0], 0.5)) as connection:
                    connection.socket.settimeout(10 if self.is_loading else 2)
                    self.serve(connection)
            except OSError:
                time.sleep(0.001)
            self.addresses.append(self.addresses.pop(0))

    def batches(self) -> list[range]:
        return [range(first, min(first + BATCH, self.server.keys)) for first in range(0, self.server.keys, BATCH)]

    def load(self, connection: Connection) -> None:
        if not self.is_loading:
            self.life, self.cold, self.versions, self.is_loading = self.life + 1, self.cold + 1, {}, True
            self.unanswered.clear()
        for keys in self.batches() if self.server.is_writable else []:
            try:
                self.server.set(connection, [(key, self.server.value(key, 0)) for key in keys])
            except OSError:
                self.unanswered.update({key: {0} for key in keys})
                raise
        self.server.set(connection, [(LIFE, b"%d" % self.life)])

    def check(self, key: int, found: bytes | None) -> None:
        known, unanswered = self.versions.get(key, 0), self.unanswered.get(key, set())
        version = next((it for it in (known, *unanswered) if self.server.value(key, it) == found), None)
        if version is None:
            self.wrong.append(f"key {key} is {found and found[:8]!r}, which is neither version {known} nor in {unanswered}")
        elif version != known:
            self.versions[key] = version
            unanswered.remove(version)

    def serve(self, connection: Connection) -> None:
        (life,) = self.server.get(connection, [LIFE])
        if life is None:
            return self.load(connection)
        if int(life) != self.life:
            self.wrong.append(f"life {life!r} answers during life {self.life}")
        self.is_loading = False
        if self.wants_all:
            for keys in self.batches():
                for key, found in zip(keys, self.server.get(connection, keys)):
                    self.check(key, found)
            self.wants_all, self.last = False, 0
        for _ in range(ROUNDS_PER_CONNECTION):
            # A tenth of the keys gets about half of the traffic.
            key = int(self.server.keys * random.random() ** 3)
            self.check(key, *self.server.get(connection, [key]))
            if self.server.is_writable:
                self.unanswered[key].add(version := random.getrandbits(60))
                self.server.set(connection, [(key, self.server.value(key, version))])
                self.unanswered[key].remove(version)
                self.versions[key] = version
            now = time.monotonic()
            self.answers, self.gap, self.last = self.answers + 1, max(self.gap, now - (self.last or now)), now
