"""A throwaway rack, driven only through the command line and NBD."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import parse_qs, urlparse

HERE = Path(__file__).resolve().parent
BINARY = os.environ.get("FATEWIRE", "fatewire")
CONTROL = os.environ.get("CONTROL") == "1"


class Setup(Exception):
    pass


class Rack:
    def __init__(self, *shape, share=None):
        """With `share`, the rack is host `a` of a topology file, so its parts keep their ports when they restart."""
        self.shape, self.share, self.children = shape, share, []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.root = Path(tempfile.mkdtemp(prefix="fwh-"))
        self.env = dict(os.environ, FATEWIRE_DIR=str(self.root / "rack"))
        if self.share:
            first, topology = free_ports(40), self.root / "topology.toml"
            topology.write_text(
                f'pipelines = 2\nports = "{first}-{first + 39}"\n[hosts.a]\naddress = "127.0.0.1"\n'
                f'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = {{ {self.share} }}\n'
            )
            self("credentials", "--topology", topology)
            self.shape = ("--topology", topology, "--host", "a")
        self("up", "--detach", *self.shape)
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.terminate()
        self("down", "--timeout", "3s", check=False)
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *argv, timeout=60, input=None):
        try:
            return subprocess.run(
                [BINARY, *map(str, argv)],
                capture_output=True,
                text=True,
                env=self.env,
                timeout=timeout,
                input=input,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(argv, 124, "", "timed out")

    def __call__(self, *argv, check=True, **more):
        done = self.run(*argv, **more)
        if done.returncode and check:
            raise Setup(f"fatewire {' '.join(map(str, argv))}: {done.stderr.strip()}")
        return done.stdout

    def start(self, *argv, **options):
        child = subprocess.Popen(list(map(str, argv)), env=self.env, **options)
        self.children.append(child)
        return child

    def inject(self, steps):
        """Starts to play the steps, and returns once the first has begun."""
        child = self.start(
            BINARY,
            "inject",
            "-",
            "--json",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        child.stdin.write(steps)
        child.stdin.close()
        if not child.stdout.readline():
            raise Setup("inject did not start")
        return child

    def spec(self, text):
        (self.root / "spec.toml").write_text("version = 1\n" + text)
        self("fate", "apply", self.root / "spec.toml")

    def status(self):
        return json.loads(self("status", "--json"))

    def events(self):
        return [json.loads(line) for line in self("events", "--json").splitlines()]

    def part(self, name):
        return next(p for p in self.status()["parts"] if name in (p["name"], p["role"]))

    def region(self, name):
        status = self.status()
        return next(r for r in status["regions"] + status.get("volumes", []) if r["name"] == name)

    def export(self, *argv, **more):
        return json.loads(self("export", "--json", *argv, **more))["uris"]



def free_ports(count):
    while True:
        first = random.randrange(10000, 19000)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass


def place(uri):
    parts = urlparse(uri)
    return parse_qs(parts.query)["socket"][0], parts.path[1:]


def until(what, check, seconds=30):
    deadline = time.monotonic() + seconds
    while not (found := check()):
        if time.monotonic() > deadline:
            raise Setup(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return found


def main(scene):
    """Runs scene(), which returns whether the bug showed and a line to print."""
    try:
        broken, line = scene()
    except Exception as error:  # noqa: BLE001 (any error is a broken set-up)
        import traceback

        traceback.print_exc()
        print(f"SET-UP FAILED: {error}")
        sys.exit(2)
    print(("BUG: " if broken else "HELD: ") + line)
    sys.exit(int(broken))


class Hosts(Rack):
    """A rack over network namespaces of its own, one for each host. Needs root. Commands run on `home` unless given `host`."""

    def __init__(self, shares, controllers, home, spares=()):
        self.shares, self.controllers, self.home, self.children = shares, controllers, home, []
        self.address = {host: f"192.0.2.{n}" for n, host in enumerate([*shares, *spares], 1)}

    def ns(self, host):
        return f"history{os.getpid()}-{host}"

    def inside(self, host):
        return ["nsenter", f"--net=/run/netns/{self.ns(host)}"]

    def write_topology(self):
        lines = ["pipelines = 3"]
        for host, share in self.shares.items():
            lines += [
                f"[hosts.{host}]",
                f'address = "{self.address[host]}"',
                f"racks.0 = {{ {share} }}",
                f"controllers = {json.dumps(self.controllers.get(host, []))}",
            ]
        (self.root / "topology.toml").write_text("\n".join(lines) + "\n")

    def up(self, *hosts):
        argv = lambda host: [
            *self.inside(host),
            BINARY,
            "--dir",
            self.root / host,
            "up",
            "--detach",
            "--topology",
            self.root / "topology.toml",
            "--host",
            host,
        ]
        for child in [self.start(*argv(host), stdout=subprocess.DEVNULL) for host in hosts]:
            child.wait(60)

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.root, self.env = Path(tempfile.mkdtemp(prefix="fwh-")), dict(os.environ)
        try:
            ip = lambda text: subprocess.run(["ip", *text.split()], check=True)
            for host in ("hub", *self.address):
                ip(f"netns add {self.ns(host)}")
            ip(f"-n {self.ns('hub')} link add hub up type bridge")
            for host in self.address:
                ip(
                    f"-n {self.ns('hub')} link add to-{host} up master hub type veth peer name wire netns {self.ns(host)}"
                )
                for command in ("link set lo up", f"addr add {self.address[host]}/24 dev wire", "link set wire up"):
                    ip(f"-n {self.ns(host)} {command}")
            self.write_topology()
            self("credentials", "--topology", self.root / "topology.toml")
            self.up(*self.shares)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.terminate()
        for host in self.address:
            self.signal(host, signal.SIGKILL)
        for host in ("hub", *self.address):
            subprocess.run(["ip", "netns", "delete", self.ns(host)], check=False)
        time.sleep(0.5)
        print("kept", self.root) if os.environ.get("KEEP") else shutil.rmtree(self.root, ignore_errors=True)

    def signal(self, host, number):
        """Signals every process in this host's namespace, all of which this rack started."""
        for pid in subprocess.run(
            ["ip", "netns", "pids", self.ns(host)], capture_output=True, text=True, check=False
        ).stdout.split():
            try:
                os.kill(int(pid), number)
            except ProcessLookupError:
                pass

    def run(self, *argv, timeout=60, input=None, host=None):
        host = host or self.home
        try:
            return subprocess.run(
                [*self.inside(host), BINARY, "--dir", str(self.root / host), *map(str, argv)],
                capture_output=True,
                text=True,
                timeout=timeout,
                input=input,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(argv, 124, "", "timed out")

    def drop(self, source, to, how="drop"):
        rule = f"table ip cut {{ chain from_{source} {{ type filter hook input priority 0; ip saddr {self.address[source]} {how}; }}; }}"
        subprocess.run([*self.inside(to), "nft", rule], check=True)

    def heal(self):
        for host in self.shares:
            subprocess.run([*self.inside(host), "nft", "delete table ip cut"], capture_output=True, check=False)
