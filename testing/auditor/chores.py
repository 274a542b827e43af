"""A tenant's busy and dozing programs go through an operator's chores and the mishaps that must cost no task."""

import itertools
import os
import random
import sys
import time
from pathlib import Path

from harness.driver import wait_for

from .dozers import SLEEPER, dozes, has_answered, wake
from .rack import MEMORY, PROGRAM, AuditRack, Program
from .scorecard import Scorecard

CONTROLLERS = [f"ctl{number}" for number in range(3)]


class Chores:
    def __init__(self, rack: AuditRack, score: Scorecard, draw: random.Random) -> None:
        self.rack, self.score, self.draw = rack, score, draw
        self.keys: list[Path] = []  # All but the last are revoked.
        self.issue_key()

    def issue_key(self) -> None:
        self.keys.append(self.rack.folder / f"key{len(self.keys)}")
        self.rack.must("credentials", "--tenant", "alice", "--out", self.keys[-1])

    def check_keys(self, when: str) -> None:
        for key, command in itertools.product(self.keys[-3:], (["volume", "list"], ["run", "--local", "16MiB", "true"])):
            done = self.rack.call(*command, key=key)
            is_right = done.returncode == 0 if key == self.keys[-1] else done.returncode and "revoked" in done.stderr
            self.score.check("tenants", is_right, f"{when}, {command} with {key.name} of {len(self.keys)}: {done}")

    def revoke(self) -> None:
        """One replica misses it, and then the leader dies."""
        self.rack.save(follower := self.rack.having("follower"))
        self.rack.must("credentials", "--tenant", "alice", "--revoke")
        self.rack.kill(follower)
        self.rack.forget(follower, "earlier")
        self.issue_key()
        self.rack.heal()
        self.rack.kill(self.rack.having("leader"))

    def restart(self) -> None:
        self.rack.must("restart", "--all")

    def cold_start(self) -> None:
        self.rack.kill(*CONTROLLERS, *self.draw.sample(["r0-switch0", "r0-switch1"], self.draw.randrange(3)))

    def slow_blade(self) -> None:
        """A blade runs a tenth of the time until its copies begin to move, and then the switch dies."""
        blade, end = self.draw.choice(MEMORY), time.monotonic() + 3
        while time.monotonic() < end:
            self.rack.pause(blade)
            time.sleep(0.018)
            self.rack.resume()
            time.sleep(0.002)
        self.score.seen["blades found slow"] += bool(self.rack.rows("parts")[blade]["cause"])
        self.rack.kill(self.rack.having("active"))

    def resize(self) -> None:
        for program in self.rack.programs:
            self.rack.must("resize", program.name, "--local", self.draw.choice(["12MiB", "256MiB"]), key=self.keys[-1])


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, chores = time.monotonic() + seconds, Chores(rack, score, draw)
    rack.must("volume", "create", "files", "--size", "32MiB", key=chores.keys[0])
    rack.must("region", "create", "board", "--size", "1MiB", key=chores.keys[0])
    uses = [
        ["--fate", "unmirrored"],
        ["--fate", "process"],
        ["--volume", f"files:{rack.folder}/files"],
        ["--map", f"board:{rack.folder}/board"],
    ]
    os.environ["FATEWIRE_CREDENTIALS"] = str(chores.keys[0])
    command = [sys.executable, "-I", "-c", SLEEPER]
    sleepers = [Program(rack, f"sleeper{n}", *use, command=command, local="16MiB") for n, use in enumerate(uses)]
    busy = Program(rack, "busy", command=PROGRAM)
    del os.environ["FATEWIRE_CREDENTIALS"]

    steps = [chores.restart, chores.cold_start, chores.slow_blade, chores.resize]
    for step in itertools.cycle([chores.revoke, *draw.sample(steps, len(steps))]):
        woken = time.time_ns()
        for program in sleepers:
            wake(program)
        answered = wait_for(lambda woken=woken: all(has_answered(it, woken) for it in sleepers))  # type: ignore[misc]
        score.check("10", answered and busy.progresses(), "a program neither answers nor ends")
        if time.monotonic() > deadline or score.failures:
            break
        wait_for(lambda: all(map(dozes, sleepers)), 10)
        step()
        rack.heal()
        chores.check_keys(f"after {step.__name__}")
        score.seen[f"chores: {step.__name__}"] += 1
        score.check("7", not rack.deaths(), f"{step.__name__} ended {rack.deaths()}")
    for program in rack.programs:
        program.judge(score, rack.deaths())
