"""The one driver through which the scripts run `fatewire` commands on a rack, and pause, kill and restart its parts."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.held import Held

Json = dict[str, Any]


def for_mirrored_classes(keys: str) -> str:
    """A specification that gives these keys to every built-in class with mirrors, and so to those that extend one."""
    return "".join(f"[class.{name}]\n{keys}\n" for name in ["mirrored", "process", "tainted", "complete", "independent"])


SECOND_COPIES_ON_DISK = for_mirrored_classes('second_copy = "disk"')


def wait_for(condition: Callable[[], object], seconds: float = 60) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def send(pid: int, number: int) -> None:
    Held(pid).send(number)


def has_exited(pid: int) -> bool:
    return Held(pid).has_exited()


class Rack:
    """A rack, as one host sees it. `cluster` is that host's cluster folder."""

    timeout: float | None = 90  # The seconds that one command may take.

    def __init__(self, binary: str | Path, cluster: str | Path, prefix: list[str] | None = None) -> None:
        self.command = [*(prefix or []), str(binary), "--dir", str(cluster)]
        self.pids: dict[str, int] = {}  # Each part's pid, as `heal` last saw it.
        self.paused: set[str] = set()
        self.killed: set[str] = set()
        self.held: dict[str, Held] = {}  # The process of each part that has been paused or killed, until it starts again.

    def log(self, text: str) -> None:
        """Is called for each command and fault. A subclass may keep the lines."""

    def call(self, *args: str | Path, key: Path | None = None) -> subprocess.CompletedProcess[str]:
        """Runs a command as the operator, or with a tenant's key."""
        env = os.environ | ({"FATEWIRE_CREDENTIALS": str(key)} if key else {})
        words = list(map(str, args))
        done = subprocess.run(
            self.command + words, env=env, input="", capture_output=True, text=True, timeout=self.timeout, check=False
        )
        if args[0] not in ("status", "events"):
            self.log(f"{' '.join(words)} -> {done.returncode} {done.stderr.strip()}")
        return done

    def must(self, *args: str | Path, key: Path | None = None) -> str:
        done = self.call(*args, key=key)
        if done.returncode:
            raise RuntimeError(f"{' '.join(map(str, args))}: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self) -> Json:
        status: Json = json.loads(self.must("status", "--json"))
        return status

    def rows(self, table: str) -> dict[str, Json]:
        return {row["name"]: row for row in self.status()[table]}

    def events(self, kind: str, since: float = 0) -> list[Json]:
        events = map(json.loads, self.must("events", "--json", "--rack", "0").splitlines())
        return [event for event in events if event["event"] == kind and event["unix_ns"] >= since]

    def having(self, role: str) -> str:
        return next(name for name, part in self.rows("parts").items() if part["role"] == role)

    def pause(self, *parts: str) -> None:
        self.log(f"pause {parts}")
        for part in parts:
            self.paused.add(part)
            self.held[part] = Held(self.pids[part])
            self.held[part].send(signal.SIGSTOP)

    def resume(self) -> None:
        while self.paused:
            self.held.pop(self.paused.pop()).send(signal.SIGCONT)
            self.log("resume")

    def kill(self, *parts: str, settle: float = 0.2) -> None:
        """Kills parts. All are paused first, so that none of them sees another die."""
        self.pause(*parts)
        self.log(f"kill {parts}")
        for part in parts:
            self.paused.remove(part)
            self.killed.add(part)
            self.held[part].send(signal.SIGKILL)
        if settle:
            time.sleep(settle)
            self.await_exits()

    def await_exits(self) -> None:
        held = {it.pid: it for it in self.held.values()}
        ending = [held.get(self.pids[part]) or Held(self.pids[part]) for part in self.killed]
        wait_for(lambda: all(map(Held.has_exited, ending)))

    def start(self, *parts: str) -> None:
        self.await_exits()
        self.must("start", *parts)
        self.killed -= set(parts)
        self.held = {part: it for part, it in self.held.items() if part in self.killed | self.paused}

    def heal(self) -> None:
        """Starts what was killed, and waits until every part is live and no copy is missing."""
        self.resume()
        if self.killed:
            self.start(*sorted(self.killed))

        def whole() -> bool:
            if self.call("status").returncode:
                return False
            status = self.status()
            parts = status["parts"]
            self.pids = {part["name"]: part["pid"] for part in parts}
            states = {row["state"] for row in parts + status["regions"] + status["volumes"]}
            settled = all(rack["serving"] and not rack["rebuilding_groups"] for rack in status["racks"])
            roles = {part["role"] for part in parts} >= {"active", "standby", "leader"}
            return settled and roles and not status["stale"] and states <= {"live", "healthy", "tainted", "lost"}

        if not wait_for(whole):
            raise RuntimeError(f"not whole after a minute:\n{self.call('status').stdout}")
