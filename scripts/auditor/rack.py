"""A scratch rack, driven through the command line, and the faults that can be done to it."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

from .ledger import Ledger
from .nbd import Disk
from .oracle import SPECIFICATION

Json = dict[str, Any]
EXTENT = 16384  # Pages: a 32nd of a blade.
SIZE = "130MiB"  # Three extents.
EDGES = [0, EXTENT - 1, EXTENT, 2 * EXTENT - 1, 2 * EXTENT]  # The pages on either side of each seam.
PROCESSORS = [f"r0-proc{i}" for i in range(3)]
MEMORY = [f"r0-mem{i}" for i in range(4)]
PROGRAM = [sys.executable, "-I", str(Path(__file__).with_name("program.py"))]


def wait_for(condition: Callable[[], object], seconds: float = 60) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def send(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def has_exited(pid: int) -> bool:
    """A killed process lasts until its last thread is out of the kernel, which a busy disk delays."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


class Rack:
    def __init__(self, binary: str, folder: Path, cluster: Path | None = None) -> None:
        self.folder = folder
        self.command = [binary, "--dir", str(cluster or folder / "rack")]
        self.pids: dict[str, int] = {}
        self.paused: set[str] = set()
        self.killed: set[str] = set()
        self.programs: list[Program] = []
        self.library: Path | None = None  # A build of `puppet.rs`.

    def log(self, text: str) -> None:
        with (self.folder / "audit.log").open("a") as file:
            print(time.time_ns(), text, file=file)

    def deliveries(self) -> dict[str, int]:
        """When the processor blades' logs say that they gave each failed task its notice."""
        times: dict[str, int] = {}
        for log in Path(self.command[-1], "logs").glob("*proc*.log"):
            for line in log.read_text().splitlines():
                if '"delivered notices"' in line and line.endswith("}"):
                    fields = json.loads(line)
                    at = int(datetime.fromisoformat(fields["timestamp"]).timestamp() * 1e9)
                    times |= dict.fromkeys(fields["tasks"].split(), at)
        return times

    def call(self, *args: str, key: Path | None = None) -> subprocess.CompletedProcess[str]:
        """Runs a command as the operator, or with a tenant's key."""
        env = os.environ | ({"FATEWIRE_CREDENTIALS": str(key)} if key else {})
        line = [*self.command, *args]
        done = subprocess.run(line, env=env, input="", capture_output=True, text=True, timeout=90, check=False)
        if args[0] not in ("status", "events"):
            self.log(f"{' '.join(args)} -> {done.returncode} {done.stderr.strip()}")
        return done

    def must(self, *args: str, key: Path | None = None) -> str:
        done = self.call(*args, key=key)
        if done.returncode:
            raise RuntimeError(f"{' '.join(args)}: {done.stderr}")
        return done.stdout

    def up(self, *options: str) -> None:
        self.must("up", "--detach", "--pipelines", "2", "--processors", "3", "--blade-size", "2GiB", *options)
        (self.folder / "fate.toml").write_text(SPECIFICATION)
        self.must("fate", "apply", str(self.folder / "fate.toml"))
        self.heal()

    def close(self) -> None:
        self.resume()
        for program in self.programs:
            program.process.kill()
        (self.folder / "events.json").write_text(self.call("events", "--json").stdout)
        (self.folder / "status.json").write_text(self.call("status", "--json").stdout)
        self.call("down")

    def status(self) -> Json:
        status: Json = json.loads(self.must("status", "--json"))
        return status

    def rows(self, table: str) -> dict[str, Json]:
        return {row["name"]: row for row in self.status()[table]}

    def events(self, kind: str, since: float = 0) -> list[Json]:
        events = map(json.loads, self.must("events", "--json", "--rack", "0").splitlines())
        return [event for event in events if event["event"] == kind and event["unix_ns"] >= since]

    def deaths(self, since: float = 0) -> dict[str, int]:
        """When each failed task was declared."""
        return {task: event["unix_ns"] for event in self.events("declared", since) for task in event["tasks"]}

    def what_if(self, *args: str) -> tuple[set[str], set[str]]:
        answer = json.loads(self.must("what-if", "--json", *args))
        return set(answer["tasks"]), set(answer["regions"])

    def rearrange(self, draw: random.Random, regions: list[str]) -> str:
        """One of the operator's moves, which must harm nobody and lose no edge."""
        move = draw.choice(["move", "drain", "handover"])
        if move == "move":
            for region in regions:
                self.must("region", "move", region, "--pipeline", str(draw.randrange(2)))
        else:
            part = draw.choice(MEMORY) if move == "drain" else self.having("active")
            self.must("drain", part)
            self.must("undrain", part)
        self.heal()
        return move

    def having(self, role: str) -> str:
        return next(name for name, part in self.rows("parts").items() if part["role"] == role)

    def export(self, task: str, names: list[str], *options: str) -> dict[str, str]:
        return dict(zip(names, self.must("export", *names, "--name", task, *options).split(), strict=True))

    def attach(self, name: str, *options: str) -> tuple[str, Disk]:
        """A new export, outside every domain, and a connection to it."""
        task = f"probe{time.time_ns()}"
        return task, Disk(self.export(task, [name], "--fate", "independent", *options)[name])

    def pause(self, *parts: str) -> None:
        self.log(f"pause {parts}")
        for part in parts:
            self.paused.add(part)
            send(self.pids[part], signal.SIGSTOP)

    def resume(self) -> None:
        while self.paused:
            send(self.pids[self.paused.pop()], signal.SIGCONT)
            self.log("resume")

    def kill(self, *parts: str, settle: float = 0.2) -> None:
        """Kills parts as one: none of them sees another die."""
        self.pause(*parts)
        self.log(f"kill {parts}")
        for part in parts:
            self.paused.remove(part)
            self.killed.add(part)
            send(self.pids[part], signal.SIGKILL)
        if settle:
            time.sleep(settle)
            self.await_exits()

    def await_exits(self) -> None:
        wait_for(lambda: all(has_exited(self.pids[part]) for part in self.killed))

    def save(self, part: str) -> None:
        """Copies a part's folder as it is at one instant."""
        copy = self.folder / f"{part}.earlier"
        shutil.rmtree(copy, ignore_errors=True)
        self.pause(part)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder / "rack/parts" / part, copy], check=True)
        self.resume()

    def forget(self, part: str, how: str) -> None:
        """Leaves a stopped part's folder `wiped`, or as it was `earlier`."""
        self.await_exits()
        self.log(f"{how} {part}")
        folder = self.folder / "rack/parts" / part
        shutil.rmtree(folder, ignore_errors=True)
        if how == "earlier":
            (self.folder / f"{part}.earlier").rename(folder)

    def start(self, *parts: str) -> None:
        self.await_exits()
        self.must("start", *parts)
        self.killed -= set(parts)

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


class Program:
    """A program under `fatewire run`, by default the one that checks its memory."""

    def __init__(
        self, rack: Rack, name: str, *options: str, command: list[str] = PROGRAM, local: str = "10MiB"
    ) -> None:
        self.name = name
        self.out, self.err = rack.folder / f"{name}.out", rack.folder / f"{name}.err"
        line = [*rack.command, "run", "--local", local, "--name", name, *options, "--", *command]
        with self.out.open("w") as out, self.err.open("w") as err:
            self.process = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=out, stderr=err)
        rack.programs.append(self)

    def rounds(self) -> list[int]:
        return [int(line[3:]) for line in self.out.read_text().splitlines() if line.startswith("ok ")]

    def progresses(self) -> bool:
        now = time.time_ns()
        return wait_for(lambda: self.process.poll() is not None or self.rounds()[-1:] > [now])

    def finish(self) -> int:
        if self.process.returncode is None:
            self.process.communicate(timeout=90)
        return self.process.returncode

    def judge(self, ledger: Ledger, declared: dict[str, int], stopped: bool = False) -> None:
        """It ends right, or with 123 and a cause if it was declared, and then began no later round."""
        status, said = self.finish(), self.err.read_text()
        wrong = [f"{self.name}: {line}" for line in self.out.read_text().splitlines() if "WRONG" in line]
        ledger.tally("8", len(self.rounds()), wrong)
        death = declared.get(self.name)
        right = (status == 123 and said) if death else status == (-signal.SIGTERM if stopped else 0)
        ledger.check("8", right, f"{self.name}: {status} {said}")
        if death:
            ledger.check("4", all(began < death for began in self.rounds()), f"{self.name} ran on after its death")
