"""What the scripts share: a rack on several hosts, a client that checks every answer, and the list of TCP connections."""

import random
import re
import subprocess
import threading
import time

import nbd
from harness import PAGE, inside, say, sh, until
from harness.disks import connect
from harness.namespaces import is_healthy

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
    "c": "racks.0 = { memory = 1, storage = 1 }",
    "g": 'controllers = ["ctl2"]\nracks.0 = { memory = 1, storage = 1 }',
    "d": "racks.0 = { processors = 1 }",
}


def whole(rack, parts):
    def look():
        status = rack.status()
        roles = {it["role"] for it in status["parts"]}
        return len(status["parts"]) == parts and is_healthy(status) and {"active", "standby", "leader"} <= roles

    until("a whole rack", look, 40, 0.2)


class Client(threading.Thread):
    """Writes and reads back pages of an export without a pause, and keeps its longest wait, errors and wrong answers."""

    def __init__(self, uri, pages=64, gap=0.02, flush=False, reads=True):
        super().__init__(daemon=True)
        self.disk, self.pages, self.gap, self.flush = connect(uri), pages, gap, flush
        self.worst, self.since, self.errors, self.wrong, self.rounds, self.waits = 0, None, [], [], 0, []
        self.stop, self.reads = False, reads
        self.start()

    def longest(self):
        return max(self.worst, time.monotonic() - since if (since := self.since) else 0)

    def call(self, what):
        self.since = time.monotonic()
        try:
            return what() or True
        except nbd.Error as error:
            self.errors.append(error.string)
        finally:
            took, self.since = time.monotonic() - self.since, None
            self.worst = max(self.worst, took)
            self.waits += [round(took, 1)] * (took > 0.9)

    def run(self):
        allowed, serial = {}, 0
        while not self.stop and not self.disk.aio_is_dead() and not self.disk.aio_is_closed():
            serial += 1
            page, other = serial % self.pages, serial * 7 % self.pages
            data = random.Random(serial).randbytes(PAGE)
            done = self.call(lambda data=data, page=page: self.disk.pwrite(data, page * PAGE))
            allowed[page] = [data] if done else [*allowed.get(page, [bytes(PAGE)]), data]
            if self.flush and serial % 10 == 0:
                self.call(self.disk.flush)
            if not self.reads:
                self.rounds += bool(done)
            elif (found := self.call(lambda other=other: self.disk.pread(PAGE, other * PAGE))) is not None:
                self.wrong += [other] * (bytes(found) not in allowed.get(other, [bytes(PAGE)]))
                self.rounds += 1
            time.sleep(self.gap)

    def __str__(self):
        return f"{self.rounds} rounds, longest wait {self.longest():.1f} s, waits {self.waits[:12]}, errors {self.errors[:2]}, wrong {self.wrong}"


class Program(threading.Thread):
    """selfcheck.c under `run`."""

    def __init__(self, rack, host, name, binary, *options):
        super().__init__(daemon=True)
        words = rack[host].argv("run", "--local", "12MiB", "--name", name, *options, "--", binary)
        self.process = rack.launch(*words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.last, self.worst, self.rounds, self.said, self.errors = None, 0, 0, [], []
        self.start()

    def longest(self):
        return max(self.worst, time.monotonic() - self.last if self.last else 0)

    def run(self):
        for line in self.process.stdout:
            if line.startswith("ok "):
                self.worst, self.last, self.rounds = self.longest(), time.monotonic(), self.rounds + 1
            else:
                self.said.append(line.strip())

    def __str__(self):
        return f"{self.rounds} rounds, longest stall {self.longest():.1f} s, status {self.process.poll()}, said {self.said[:2] + self.said[2:][-1:]}"


def flows(rack, host):
    """The host's established connections to others, as (own port, peer's host, peer's port, process id)."""
    hosts = {address: name for name, address in rack.address.items()}
    text = sh(*inside(host, "ss", "-Htnp", "state", "established")).stdout
    rows = re.findall(r"[\d.]+:(\d+)\s+([\d.]+):(\d+)\s+users:\(\(\"[^\"]*\",pid=(\d+)", text)
    return [(int(own), hosts[peer], int(port), int(pid)) for own, peer, port, pid in rows if hosts.get(peer, host) != host]


def swallow(rack, host, flow, how="drop"):
    """Drops one connection's packets from now on, in both directions. New connections work."""
    own, peer, port, _ = flow
    rack.drop(host, peer, f"tcp sport {own} tcp dport {port} {how}")
    rack.drop(peer, host, f"tcp sport {port} tcp dport {own} {how}")


def deaths(rack, since=0):
    found = [it for it in rack.events() if it["event"] == "declared" and it["unix_ns"] > since * 1e9]
    for it in found[:14]:
        say(f"+{it['unix_ns'] / 1e9 - since:.2f} s", it["cause"], it["tasks"][:5])
    return found
