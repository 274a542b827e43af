"""A Redis whose class lets it move, and a client that checks every answer against what Redis has acknowledged."""

import contextlib
import ctypes
import hashlib
import os
import random
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import until
from harness.namespaces import namespace

SOURCE = Path(__file__).resolve().parents[3]
CLASS = "[class.svc]\nrestart = true\nmovable = true\n"
PORT = 7000
REDIS = ["redis-server", "--port", str(PORT), "--save", "", "--protected-mode", "no"]


def use_criu():
    """Call it before the rack starts."""
    if "FATEWIRE_CRIU" not in os.environ:
        unpack = SOURCE / "testing/install/unpack-criu", SOURCE / "target/criu"
        os.environ["FATEWIRE_CRIU"] = subprocess.check_output(unpack, text=True).strip()


def value(key, version):
    return hashlib.shake_128(b"%d %d" % (key, version)).digest(4000)


class Connection:
    def __init__(self, address, timeout=10):
        self.socket = socket.create_connection((address, PORT), timeout)
        self.file = self.socket.makefile("rb")

    def __call__(self, *commands):
        """Sends commands together, and returns their answers."""
        for command in commands:
            words = [it if isinstance(it, bytes) else str(it).encode() for it in command]
            self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words))
        return [self.answer() for _ in commands]

    def answer(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n") or line.startswith(b"-"):
            raise ConnectionError(line)
        if not line.startswith(b"$"):
            return line[1:-2]
        length = int(line[1:])
        data = self.file.read(length + 2) if length >= 0 else None
        if data is not None and len(data) < length + 2:
            raise ConnectionError("a value was cut off")
        return data and data[:-2]


class Client:
    """Reads and overwrites `keys` values at whichever of `addresses` answers. `wrong` lists the broken promises.
    It connects from the network of `host`.

    A Redis that has started afresh is counted in `cold`, and loaded again under a new `life`.
    """

    def __init__(self, keys, addresses=("127.0.0.1",), host=None):
        self.keys, self.addresses, self.host = keys, addresses, host
        self.life, self.cold, self.wrong, self.answers, self.gaps = 0, -1, [], 0, []
        self.versions, self.last, self.is_done, self.wants_all = {}, None, False, False
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()
        self.check_all()

    def check_all(self):
        self.wants_all = True
        until("every key to be read", lambda: not self.wants_all, 120)

    def close(self):
        self.is_done = True
        self.thread.join(30)

    def work(self):
        if self.host:
            with open(f"/run/netns/{namespace(self.host)}") as network:
                ctypes.CDLL(None).setns(network.fileno(), 0)
        while not self.is_done:
            with contextlib.suppress(OSError):
                self.serve(Connection(random.choice(self.addresses)))
            time.sleep(0.002)

    def load(self, redis):
        self.life += 1
        self.versions = {key: {0} for key in range(self.keys)}
        for first in range(0, self.keys, 100):
            redis(*(("set", key, value(key, 0)) for key in range(first, min(first + 100, self.keys))))
        redis(("set", "life", self.life))
        self.cold, self.last = self.cold + 1, None

    def check(self, key, found):
        """A write that got no answer may have taken effect, until a read has shown that it has not."""
        matching = {it for it in self.versions[key] if value(key, it) == found}
        if not matching:
            self.wrong.append(f"key {key} is {found and found[:8]}, which is none of the versions {self.versions[key]}")
        self.versions[key] = matching or self.versions[key]

    def serve(self, redis):
        (life,) = redis(("get", "life"))
        if life is None:
            self.load(redis)
        elif int(life) != self.life:
            self.wrong.append(f"life {life} answers during life {self.life}")
        while not self.is_done:
            if self.wants_all:
                for first in range(0, self.keys, 100):
                    keys = range(first, min(first + 100, self.keys))
                    for key, found in zip(keys, redis(*(("get", key) for key in keys))):
                        self.check(key, found)
                self.wants_all, self.last = False, None
            key = random.randrange(self.keys)
            self.check(key, *redis(("get", key)))
            version = random.getrandbits(60)
            self.versions[key].add(version)
            redis(("set", key, value(key, version)))
            self.versions[key], self.answers, now = {version}, self.answers + 1, time.monotonic()
            if self.last and now - self.last > 0.05:
                self.gaps.append(round(now - self.last, 3))
            self.last = now
