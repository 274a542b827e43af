"""Programs whose shared memory is paged, under each kind of fault, while a process outside the task writes to it too."""

import itertools
import random
import signal
import subprocess
import time

from harness.driver import send, wait_for

from .rack import PROCESSORS, AuditRack, Program
from .scorecard import Scorecard
from .storm import inject_faults
from .tenants import build

KINDS = ["anonymous", "segment"]
CAPS = ["12MiB", "20MiB"]  # The program shares 32 MiB.
FAULTS = ["memory", "active", "pager", "resize", "move", "memory", "processor", "end"]
TARGET_HAS_GONE = 5


class Sharers:
    """A task that runs `sharers.c`, and the outside process that writes to its memory."""

    def __init__(self, rack: AuditRack, name: str, command: list[str], kind: str, draw: random.Random) -> None:
        self.kind, arguments = kind, [kind, str(rack.folder / f"{name}.scratch")]
        home, cap = draw.choice(PROCESSORS), draw.choice(CAPS)
        self.program = Program(rack, name, "--on", home, command=command + arguments, local=cap)
        self.log = rack.folder / f"{name}.outside"
        if not wait_for(lambda: "\n" in self.program.out.read_text()):
            raise RuntimeError(f"{name} did not start: {self.program.err.read_text()}")
        _, pid, address = self.program.out.read_text().splitlines()[0].split()
        with self.log.open("w") as log:
            self.outsider = subprocess.Popen([*command, "outside", pid, address], stdin=subprocess.PIPE, stdout=log)

    def finish(self) -> None:
        """Ends the outsider first, so that its target is still there unless a fault has killed it."""
        if self.outsider.returncode is None:
            self.outsider.communicate(timeout=90)
        self.program.finish()

    def judge(self, score: Scorecard, declared: dict[str, int]) -> None:
        self.finish()
        name, lines, status = self.program.name, self.log.read_text().splitlines(), self.outsider.returncode
        self.program.judge(score, declared)
        score.tally("8", len(lines), [f"{name}'s outsider: {line}" for line in lines if "WRONG" in line])
        allowed = [0, TARGET_HAS_GONE] if name in declared else [0]
        score.check("8", status in allowed, f"{name}'s outsider ended with {status}")
        score.seen[f"rounds on shared memory ({self.kind})"] += len(self.program.rounds())
        score.seen["rounds of outside writers"] += len(lines)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, command = time.monotonic() + seconds, build(rack.folder, "sharers")
    running: dict[str, Sharers] = {}
    started: list[Sharers] = []
    for fault in itertools.cycle(FAULTS):
        if time.monotonic() > deadline:
            break
        for kind in KINDS:
            if kind not in running or running[kind].program.process.poll() is not None:
                running[kind] = Sharers(rack, f"{kind}{len(started)}", command, kind, draw)
                started.append(running[kind])
        programs = [it.program for it in running.values()]
        for program in programs:
            score.check("10", program.progresses(), f"{program.name} did not resume")

            # Private memory is far smaller than this, so the other checks would pass if nothing shared were paged.
            def is_paged(program: Program = program) -> bool:
                return program.process.poll() is not None or rack.rows("tasks")[program.name]["remote_bytes"] > 8 << 20

            score.check("8", wait_for(is_paged), f"{program.name}'s shared memory stays local")
        victim = running[draw.choice(KINDS)]
        if fault == "pager":
            send(victim.program.process.pid, signal.SIGSTOP)
            time.sleep(2)
            send(victim.program.process.pid, signal.SIGCONT)
        elif fault == "resize":
            rack.call("resize", victim.program.name, "--local", draw.choice(CAPS))
        elif fault == "move":
            rack.rearrange(draw, [])
        elif fault == "end":
            victim.finish()
        else:
            inject_faults(rack, score, draw, [fault], rack.rows("tasks")[victim.program.name]["blades"] or ["r0-mem0"])
    declared = rack.deaths()
    for sharers in started:
        sharers.judge(score, declared)
        causes = [event["part"] for event in rack.events("declared") if sharers.program.name in event["tasks"]]
        score.check("7", set(causes) <= set(PROCESSORS), f"{sharers.program.name} died with {causes}")
