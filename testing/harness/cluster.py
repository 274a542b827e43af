"""One host's cluster folder: the commands that are run on it, what they report, and its parts' processes."""

import json
import re
import subprocess
import threading
from collections.abc import Collection, Sequence
from pathlib import Path
from signal import SIGCONT, SIGKILL
from typing import Any

from harness.driver import Json
from harness.held import Held
from harness.processes import Done, command_lines, read_proc, sh, succeeded
from harness.settings import FATEWIRE
from harness.verdicts import need
from harness.waiting import until, wait

ADVICE_TO_FORCE = re.compile(r"have empty disks.*`fatewire (controller replace \S+ --force)`")


class Cluster:
    """`prefix` starts each command line, to put the command on its host."""

    # The seconds that a command may take, where its call does not say.
    timeout: float = 60
    # What `stop` gives the tasks to end, and the seconds that it gives `down`.
    grace, stop_timeout = "2s", 40

    def __init__(self, folder: Path, prefix: Sequence[str] = (), binary: str = FATEWIRE) -> None:
        self.dir, self.prefix, self.binary = folder, list(prefix), binary

    # Commands

    def argv(self, *words: object) -> list[str]:
        return list(map(str, [*self.prefix, self.binary, "--dir", self.dir, *words]))

    def fw(self, *words: object, **options: Any) -> Done:
        """Runs `fatewire` as `sh` does. It must end in time, and it must succeed unless `check` is false."""
        return sh(*self.argv(*words), **{"timeout": self.timeout, **options})

    def attempt(self, *words: object, **options: Any) -> Done:
        """Runs a command that may fail or hang. One that hangs gives the status 124."""
        try:
            return self.fw(*words, check=False, **options)
        except subprocess.TimeoutExpired:
            return Done(self.argv(*words), 124, "", "timed out")

    def __call__(self, *words: object, **options: Any) -> str:
        """The output of a command that must succeed."""
        return succeeded(self.attempt(*words, **options)).stdout.strip()

    def up(self, *shape: object) -> object:
        return self("up", "--detach", *shape)

    def up_again(self, check: bool = True) -> Done:
        return self.fw("up", "--detach", check=check)

    def start(self, *parts: str, check: bool = True) -> Done:
        return self.fw("start", *parts, check=check)

    def export(self, *words: object) -> list[str]:
        """Starts an export, and returns its addresses."""
        return list(self.json("export", *words)["uris"])

    def force_when_asked(self) -> None:
        """Plays the operator who goes on after most of the controller's logs have been wiped. In the background, it
        waits until a replica advises a forced recovery, and follows that advice once."""
        fatewire = Cluster.argv(self)

        def ask(*words: str) -> str:
            return sh(*fatewire, *words, check=False, timeout=None).stdout

        def watch() -> None:
            if advice := wait(lambda: ADVICE_TO_FORCE.search(ask("controller", "list")), 60):
                ask(*advice[1].split())

        threading.Thread(target=watch, daemon=True).start()

    def accept_loss(self) -> bool:
        """Plays the operator who goes on after the log may have gone back. It waits until the roll call has ended or has
        sealed a rack, lifts any seal, and returns whether there was one."""

        def racks() -> list[Json] | None:
            status = json.loads(self.attempt("status", "--json").stdout or '{"stale": true}')
            is_decided = not status["stale"] and all(it["sealed"] or not it["held"] for it in status["racks"])
            return status["racks"] if is_decided else None

        if is_sealed := any(it["sealed"] for it in until("the roll call", racks, 60)):
            self("controller", "proceed", "--accept-loss")
        return is_sealed

    def up_and_accept(self) -> bool:
        """Starts the cluster on a log that may have gone back. See `accept_loss`."""
        self.attempt("up", "--detach")
        was_sealed = self.accept_loss()
        self.up_again()
        return was_sealed

    # Reports

    def json(self, *words: object, **options: Any) -> Any:
        return json.loads(self.fw("--json", *words, **options).stdout)

    def status(self) -> Json:
        return dict(self.json("status"))

    def events(self) -> list[Json]:
        return [json.loads(line) for line in self.fw("events", "--json").stdout.splitlines()]

    def rows(self, *tables: str) -> list[Json]:
        status = self.status()
        return [row for table in tables for row in status[table]]

    def named(self, table: str, name: str) -> Json | None:
        return next((it for it in self.rows(table) if it["name"] == name), None)

    def part(self, name_or_role: str) -> Json:
        return next(it for it in self.rows("parts") if name_or_role in (it["name"], it["role"]))

    def region(self, name: str) -> Json:
        """The region of this name, or else the volume."""
        return next(it for it in self.rows("regions", "volumes") if it["name"] == name)

    def volume(self, name: str) -> Json:
        return next(it for it in self.rows("volumes") if it["name"] == name)

    def task(self, name: str) -> Json | None:
        """The latest task of this name."""
        tasks = [it for it in self.rows("tasks") if it["name"] == name]
        return max(tasks, key=lambda it: it.get("id", 0), default=None)

    def folder(self, part: str) -> Path:
        return self.dir / "parts" / part

    def log(self, part: str) -> str:
        return (self.dir / "logs" / f"{part}.log").read_text(errors="replace")

    # The parts' processes, which are found without the controller's help

    def pid(self, part: str) -> int | None:
        """The process that holds a part's lock, if it runs."""
        try:
            pid = int((self.dir / "locks" / part).read_text())
        except (OSError, ValueError):
            return None
        return pid if str(self.dir) in read_proc(pid, "cmdline").split("\0") else None

    def pids(self) -> dict[str, int]:
        return {lock.name: pid for lock in (self.dir / "locks").glob("[!.]*") if (pid := self.pid(lock.name))}

    def pids_by_command_line(self) -> dict[str, int]:
        """Slower than `pids`, but also finds a part that has not taken its lock yet."""
        parts = ((pid, argv) for pid, argv in command_lines() if str(self.dir) in argv and "part" in argv)
        return {argv[argv.index("part") + 1]: pid for pid, argv in parts}

    def hold(self, *parts: str) -> dict[str, Held]:
        """The processes of those of these parts that are running."""
        running = self.pids()
        return {part: Held(running[part]) for part in parts if part in running}

    def signal(self, number: int, *parts: str) -> list[int]:
        """Signals parts that must be running, and returns their processes."""
        running = self.hold(*parts)
        return [it.pid for it in send(number, [need(running.get(part), f"{part} is not running") for part in parts])]

    def send(self, number: int, *parts: str) -> list[int]:
        """Signals those of these parts that are running, and returns their processes."""
        return [it.pid for it in send(number, self.hold(*parts).values())]

    def kill(self, *parts: str, sig: int = SIGKILL) -> None:
        """Ends parts, and waits until they have gone."""
        ending = send(sig, self.hold(*parts).values())
        until(f"{parts} to end", lambda: all(map(Held.has_exited, ending)), 30, 0.005)

    def stop(self) -> None:
        """Ends the cluster, whatever state the script has left it in."""
        self.send(SIGCONT, *self.pids())
        self.attempt("down", "--timeout", self.grace, timeout=self.stop_timeout)
        ending = send(SIGKILL, self.hold(*self.pids()).values())
        wait(lambda: all(map(Held.has_exited, ending)), 10, 0.02)


def send(number: int, processes: Collection[Held]) -> Collection[Held]:
    for process in processes:
        process.send(number)
    return processes
