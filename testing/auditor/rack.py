"""The rack that the audit's scenarios run on, and the self-checking programs that they start under `fatewire run`."""

import json
import random
import shutil
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

from harness.driver import SECOND_COPIES_ON_DISK, Json, Rack, wait_for

from .nbd import Disk
from .scorecard import Scorecard

EXTENT = 16384  # Pages: a 32nd of a blade.
SIZE = "130MiB"  # Three extents.
EDGES = [0, EXTENT - 1, EXTENT, 2 * EXTENT - 1, 2 * EXTENT]  # The pages on either side of each boundary between extents.
PROCESSORS = [f"r0-proc{i}" for i in range(3)]
MEMORY = [f"r0-mem{i}" for i in range(4)]
PROGRAM = [sys.executable, "-I", str(Path(__file__).with_name("program.py"))]
SPECIFICATION = """
[class.reader]
depends_on = "read"
dies_on = "any_copy"

[class.triple]
replicas = 3

[class.slow]
rebuild_rate = "1MiB"

[class.steady]
rebuild_rate = "24MiB"
"""


class AuditRack(Rack):
    """Adds what the scenarios need to the driver: a log, exports, programs, and faults in the parts' folders."""

    def __init__(self, binary: str, folder: Path, cluster: Path | None = None) -> None:
        super().__init__(binary, cluster or folder / "rack")
        self.folder = folder
        self.programs: list[Program] = []
        self.has_disk_memory = False  # Whether `up` has every class keep its second copies on disks.
        self.library: Path | None = None  # A build of `puppet.rs`.

    def log(self, text: str) -> None:
        with (self.folder / "audit.log").open("a") as file:
            print(time.time_ns(), text, file=file)

    def attempt(self, *args: str, seconds: float = 15) -> subprocess.CompletedProcess[str]:
        """Runs a command that may fail or wait for good. It is killed after `seconds`."""
        line = ["timeout", "--foreground", "--signal=KILL", str(seconds), *self.command, *args]
        done = subprocess.run(line, input="", capture_output=True, text=True, check=False)
        if args[0] not in ("status", "stop"):
            self.log(f"{' '.join(args)} -> {done.returncode} {done.stderr.strip()}")
        return done

    def current_status(self) -> Json | None:
        """Returns the status if a majority vouches for it, and a switch serves."""
        status: Json = json.loads(self.attempt("status", "--json", seconds=2).stdout or "{}")
        racks = status.get("racks")
        return status if racks and not status["stale"] and all(rack["serving"] for rack in racks) else None

    def go_on(self, gives_up_parts: bool = False) -> bool:
        """Accepts the loss if the rack is sealed, and perhaps ends a roll call. Returns whether it has done either."""
        racks = json.loads(self.attempt("status", "--json", seconds=2).stdout or "{}").get("racks", [])
        is_due = any(rack["sealed"] or (gives_up_parts and rack["held"]) for rack in racks)
        return is_due and not self.attempt("controller", "proceed", "--accept-loss", seconds=10).returncode

    def deliveries(self) -> dict[str, int]:
        """Returns the time at which each failed task's notice was delivered, from the processor blades' logs."""
        times: dict[str, int] = {}
        for log in Path(self.command[-1], "logs").glob("*proc*.log"):
            for line in log.read_text().splitlines():
                if '"delivered notices"' in line and line.endswith("}"):
                    fields = json.loads(line)
                    at = int(datetime.fromisoformat(fields["timestamp"]).timestamp() * 1e9)
                    times |= dict.fromkeys(fields["tasks"].split(), at)
        return times

    def up(self, *options: str, pipelines: int = 2) -> None:
        options += ("--disk-memory", "3") * self.has_disk_memory
        self.must("up", "--detach", f"--pipelines={pipelines}", "--processors", "3", "--blade-size", "2GiB", *options)
        (self.folder / "fate.toml").write_text(SPECIFICATION + SECOND_COPIES_ON_DISK * self.has_disk_memory)
        self.must("fate", "apply", str(self.folder / "fate.toml"))
        self.heal()

    def close(self) -> None:
        self.resume()
        for program in self.programs:
            program.process.kill()
        (self.folder / "events.json").write_text(self.call("events", "--json").stdout)
        (self.folder / "status.json").write_text(self.call("status", "--json").stdout)
        self.call("down")

    def deaths(self, since: float = 0) -> dict[str, int]:
        """Returns the time at which each failed task was declared dead."""
        return {task: event["unix_ns"] for event in self.events("declared", since) for task in event["tasks"]}

    def what_if(self, *args: str) -> tuple[set[str], set[str]]:
        answer = json.loads(self.must("what-if", "--json", *args))
        return set(answer["tasks"]), set(answer["regions"])

    def rearrange(self, draw: random.Random, regions: list[str]) -> str:
        """Moves regions, drains a blade or hands over the switch. None of these may fail a task or lose an edge."""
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

    def export(self, task: str, names: list[str], *options: str) -> dict[str, str]:
        return dict(zip(names, self.must("export", *names, "--name", task, *options).split(), strict=True))

    def attach(self, name: str, *options: str) -> tuple[str, Disk]:
        """Starts an export that depends on nothing, and returns its task's name and a connection to it."""
        task = f"probe{time.time_ns()}"
        return task, Disk(self.export(task, [name], "--fate", "independent", *options)[name])

    def save(self, part: str) -> None:
        """Takes a snapshot of a part's folder, while the part is paused."""
        copy = self.folder / f"{part}.earlier"
        shutil.rmtree(copy, ignore_errors=True)
        self.pause(part)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder / "rack/parts" / part, copy], check=True)
        self.resume()

    def forget(self, part: str, how: str) -> None:
        """Deletes a stopped part's folder. If `how` is `earlier`, restores the snapshot that `save` took."""
        self.await_exits()
        self.log(f"{how} {part}")
        folder = self.folder / "rack/parts" / part
        shutil.rmtree(folder, ignore_errors=True)
        if how == "earlier":
            (self.folder / f"{part}.earlier").rename(folder)


class Program:
    """A program under `fatewire run`, by default the one that checks its memory."""

    def __init__(
        self, rack: AuditRack, name: str, *options: str, command: list[str] = PROGRAM, local: str = "10MiB"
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

    def judge(self, score: Scorecard, declared: dict[str, int], stopped: bool = False) -> None:
        """Checks that the program read no wrong page, and that it exited normally unless it was declared dead.

        A program that was declared dead must exit with 123, print a cause, and begin no round after the declaration.
        """
        status, said = self.finish(), self.err.read_text()
        wrong = [f"{self.name}: {line}" for line in self.out.read_text().splitlines() if "WRONG" in line]
        score.tally("8", len(self.rounds()), wrong)
        death = declared.get(self.name)
        right = (status == 123 and said) if death else status == (-signal.SIGTERM if stopped else 0)
        score.check("8", right, f"{self.name}: {status} {said}")
        if death:
            score.check("4", all(began < death for began in self.rounds()), f"{self.name} ran on after its death")
