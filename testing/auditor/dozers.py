"""Programs sleep until their tasks doze, and are woken before, during and after a fault. Each then checks its memory."""

import contextlib
import itertools
import random
import sys
import time
from pathlib import Path

from harness.driver import wait_for

from .rack import MEMORY, PROCESSORS, AuditRack, Program
from .scorecard import Scorecard

# It prints the time at which each round began, as `program.py` does.
SLEEPER = """
import os, sys, time, zlib
data = bytearray(b"".join(os.urandom(at % 4096).ljust(4096, b"x") for at in range(0, 28_000, 7)))
whole = zlib.crc32(data)
while os.read(0, 1):
    print("ok", time.time_ns(), flush=True)
    print("right" if zlib.crc32(data) == whole else "WRONG", flush=True)
    data[::20_000] = os.urandom(len(data[::20_000]))
    whole = zlib.crc32(data)
"""
SLEEPERS = 9
FAULTS = [(how, whom) for how in ("pause", "kill") for whom in ("processor", "memory", "active", "switches", "leader")]


def wake(program: Program) -> None:
    assert program.process.stdin
    with contextlib.suppress(BrokenPipeError):
        program.process.stdin.write(b"!")
        program.process.stdin.flush()


def dozes(program: Program) -> bool:
    """Whether its pager has retired its last fault server, which is the sign that shows from outside."""
    with contextlib.suppress(OSError):
        return all(name.read_text() != "server\n" for name in Path(f"/proc/{program.process.pid}").glob("task/*/comm"))
    return False


def has_answered(program: Program, since: int) -> bool:
    rounds = program.rounds()
    is_done = rounds[-1:] > [since] and len(program.out.read_text().splitlines()) == 2 * len(rounds)
    return is_done or program.process.poll() is not None


def strike(rack: AuditRack, score: Scorecard, draw: random.Random, programs: list[Program], fault: tuple[str, str]) -> None:
    how, whom = fault
    groups = {"processor": [draw.choice(PROCESSORS)], "memory": [draw.choice(MEMORY)]}
    groups["switches"] = [rack.having("active"), rack.having("standby")]
    order = draw.sample(programs, len(programs))
    early, during = order[:2], order[2:6]
    for program in early:
        wake(program)
    victims = groups.get(whom) or [rack.having(whom)]
    rack.pause(*victims) if how == "pause" else rack.kill(*victims)
    time.sleep(draw.uniform(0, 2))
    said, woken = {it: it.err.read_text() for it in during}, time.time_ns()
    for program in during:
        wake(program)
    wait_for(lambda: all(has_answered(it, woken) or it.err.read_text() != said[it] for it in during), 10)
    for it in during:
        is_explained = has_answered(it, woken) or "is waiting" in "".join(it.err.read_text().splitlines()[-1:])
        score.check("10", is_explained, f"{how} {whom}: {it.name} waits, and does not say why")
    rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, names = time.monotonic() + seconds, (f"sleeper{number}" for number in itertools.count())
    programs: list[Program] = []
    for fault in itertools.cycle(draw.sample(FAULTS, len(FAULTS))):
        while len(programs) < SLEEPERS:
            options = "--on", draw.choice(PROCESSORS), "--fate", draw.choice(["mirrored", "mirrored", "process"])
            command, local = [sys.executable, "-I", "-c", SLEEPER], draw.choice(["12MiB", "256MiB"])
            programs.append(Program(rack, next(names), *options, command=command, local=local))
        woken = time.time_ns()
        for program in programs:
            wake(program)
        answered = wait_for(lambda woken=woken: all(has_answered(it, woken) for it in programs))  # type: ignore[misc]
        score.check("10", answered, "a sleeper neither answers nor ends")
        dead = rack.deaths()
        programs[:] = [it for it in programs if it.process.poll() is None and it.name not in dead]
        if time.monotonic() > deadline:
            break
        wait_for(lambda: all(map(dozes, programs)), 25)
        score.seen["faults that met a dozing program"] += sum(map(dozes, programs))
        strike(rack, score, draw, programs, fault)
    for program in rack.programs:
        program.judge(score, rack.deaths())
