"""Shared helper for the fate-N scripts: starts a rack in a fresh folder, and takes it down again."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

FW = os.environ.get("FATEWIRE", "fatewire")
CONTROL = os.environ.get("CONTROL") == "1"
HERE = os.path.dirname(os.path.abspath(__file__))


class SetupError(Exception):
    pass


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] not in "ZX"
    except OSError:
        return False


def kill(pid, sig=signal.SIGKILL):
    try:
        os.kill(pid, sig)
    except ProcessLookupError:
        pass


def until(test, timeout=20, what="a condition", step=0.02):
    end = time.monotonic() + timeout
    while True:
        got = test()
        if got:
            return got
        if time.monotonic() > end:
            if what is None:
                return None
            raise SetupError(f"timed out waiting for {what}")
        time.sleep(step)


class Rack:
    def __init__(self, spec=None, processors=2, memory=3, storage=2, extra=(), tables=None):
        self.tmp = os.path.realpath(tempfile.mkdtemp(prefix="fate-"))
        os.chmod(self.tmp, 0o755)
        self.dir = os.path.join(self.tmp, "rack")
        self.env = dict(os.environ, FATEWIRE_DIR=self.dir, TMPDIR=self.tmp)
        for name in ("FATEWIRE_CREDENTIALS", "FATEWIRE_TENANT"):
            self.env.pop(name, None)
        self.children, self.strays, self.mounts = [], [], []
        self.args = [
            "--processors",
            processors,
            "--memory",
            memory,
            "--storage",
            storage,
            "--pipelines",
            2,
            "--blade-size",
            "8GiB",
            *extra,
        ]
        self.spec = spec
        if tables:
            first = random.randrange(12000, 19900)
            Path(self.path("topology.toml")).write_text(
                f'pipelines = 2\nports = "{first}-{first + 60}"\nblade_size = "8GiB"\ntables = {{ {tables} }}\n[hosts.h]\naddress = "127.0.0.1"\n'
                f'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = {{ switches = 2, processors = {processors}, memory = {memory}, storage = {storage} }}\n'
            )
            self.fw("credentials", "--topology", "topology.toml")
            self.args = ["--topology", "topology.toml", "--host", "h"]

    def __enter__(self):
        try:
            self.fw("up", "--detach", *self.args)
            if self.spec:
                self.apply(self.spec)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        parts = self.part_pids()
        for pid in parts:
            kill(pid, signal.SIGCONT)
        for child in self.children:
            if child.poll() is None:
                child.kill()
        for pid in self.strays:
            if self.is_mine(pid):
                kill(pid)
        try:
            self.fw("down", "--timeout", "2s", check=False, timeout=40)
        except subprocess.TimeoutExpired:
            pass
        for pid in self.part_pids():
            kill(pid)
        for path in self.mounts:
            while subprocess.run(["umount", "-l", path], capture_output=True, check=False).returncode == 0:
                pass
        if os.environ.get("KEEP") == "1":
            print("kept", self.tmp)
        else:
            shutil.rmtree(self.tmp, ignore_errors=True)

    def is_mine(self, pid):
        try:
            return (
                self.tmp.encode()
                in Path(f"/proc/{pid}/environ").read_bytes() + Path(f"/proc/{pid}/cmdline").read_bytes()
            )
        except OSError:
            return False

    def part_pids(self):
        pids, locks = [], os.path.join(self.dir, "locks")
        for name in os.listdir(locks) if os.path.isdir(locks) else []:
            text = "" if name.startswith(".") else Path(locks, name).read_text().strip()
            if text.isdigit() and self.is_mine(int(text)):
                pids.append(int(text))
        return pids

    def path(self, name):
        return os.path.join(self.tmp, name)

    def fw(self, *args, check=True, timeout=60, env=None, **more):
        done = subprocess.run(
            [FW, *map(str, args)],
            env=env or self.env,
            cwd=more.pop("cwd", self.tmp),
            timeout=timeout,
            capture_output=True,
            text=True,
            errors="replace",
            stdin=subprocess.DEVNULL,
            **more,
            check=False,
        )
        if check and done.returncode:
            raise SetupError(f"fatewire {' '.join(map(str, args))}: {done.returncode}: {done.stderr.strip()}")
        return done

    def json(self, *args, **more):
        return json.loads(self.fw("--json", *args, **more).stdout)

    def spawn(self, *args, env=None, **more):
        more.setdefault("stdin", subprocess.DEVNULL)
        child = subprocess.Popen([FW, *map(str, args)], env=env or self.env, cwd=self.tmp, **more)
        self.children.append(child)
        return child

    def apply(self, text, check=True):
        Path(self.path("fate.toml")).write_text(text)
        return self.fw("fate", "apply", self.path("fate.toml"), check=check)

    def status(self):
        return self.json("status")

    def part(self, name):
        return next(part for part in self.status()["parts"] if part["name"] == name)

    def role(self, role):
        return until(
            lambda: next((part for part in self.status()["parts"] if part["role"] == role and part["pid"]), None),
            what=role,
        )

    def task(self, name):
        named = [task for task in self.status()["tasks"] if task["name"] == name]
        return max(named, key=lambda task: task["id"]) if named else None

    def region(self, name):
        return next(region for region in self.status()["regions"] if region["name"] == name)

    def events(self):
        return [json.loads(line) for line in self.fw("--json", "events").stdout.splitlines()]

    def heal(self):
        """Starts every part that has exited, and waits until all are live and every group is whole."""

        def whole():
            status = self.status()
            for part in status["parts"]:
                if part["state"] != "live" or not part["pid"] or not alive(part["pid"]):
                    self.fw("start", part["name"], check=False)
                    return False
            rack = status["racks"][0]
            return (
                not status["stale"]
                and rack["serving"]
                and not rack["degraded_groups"]
                and not rack["rebuilding_groups"]
            )

        until(whole, 60, "a whole rack", 0.1)


def main(test):
    """`test` returns (whether the bug showed, a line of text)."""
    try:
        showed, text = test()
    except Exception as error:  # noqa: BLE001 (any error is a broken set-up)
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}")
        sys.exit(2)
    print(("BUG: " if showed else "HELD: ") + text)
    sys.exit(1 if showed else 0)


def build(rack, name, *flags):
    out = rack.path(name)
    done = subprocess.run(
        ["cc", "-O1", "-o", out, os.path.join(HERE, name + ".c"), "-pthread", *flags],
        capture_output=True,
        text=True,
        check=False,
    )
    if done.returncode:
        raise SetupError(done.stderr)
    return out


def declared(rack, task):
    """The wall clock time of the declaration that failed `task`, or None."""
    return next(
        (event["unix_ns"] for event in rack.events() if event["event"] == "declared" and task in event["tasks"]), None
    )


def ticks_after(path, when):
    return [int(word) for word in Path(path).read_text().split() if int(word) > when]
