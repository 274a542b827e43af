"""Runs a threaded program with compressible memory under each kind of fault, and ends programs without a majority."""

import itertools
import random
import signal
import subprocess
import time
from pathlib import Path

from harness.driver import send, wait_for

from .rack import PROCESSORS, AuditRack, Program
from .scorecard import Scorecard
from .storm import inject_faults

CAPS = ["12MiB", "24MiB", "40MiB"]  # The program has 64 MiB.


def build(folder: Path, name: str = "threads") -> list[str]:
    source, binary = Path(__file__).with_name(f"{name}.c"), folder / name
    subprocess.run(["cc", "-O2", "-pthread", "-o", binary, source], check=True)
    return [str(binary)]


def endings(rack: AuditRack, score: Scorecard, draw: random.Random) -> None:
    """Checks that `run` does not exit until the rack has recorded the task's end, and that the two then agree."""
    command = ["sh", "-c", "echo begun; read -r _; exit 7"]
    options = {
        "plain": ["--on", "r0-proc0", "--memory-on", "r0-mem2,r0-mem3"],
        "signalled": ["--on", "r0-proc0", "--memory-on", "r0-mem2,r0-mem3"],
        "hurt": ["--on", "r0-proc0", "--memory-on", "r0-mem0,r0-mem1", "--fate", "process"],
        "homeless": ["--on", "r0-proc1", "--memory-on", "r0-mem2,r0-mem3"],
    }
    programs = {name: Program(rack, name, *each, command=command) for name, each in options.items()}
    wait_for(lambda: all(program.out.read_text() for program in programs.values()))
    rack.pause(*draw.sample(["ctl0", "ctl1", "ctl2"], 2))
    time.sleep(draw.choice([0, 2]))
    for program in programs.values():
        if program.process.stdin:
            program.process.stdin.close()
    time.sleep(0.5)
    rack.kill("r0-mem0", "r0-proc1")
    time.sleep(4)
    for name, program in programs.items():
        score.check("7", program.process.poll() != 7, f"{name} gave its status with no majority to record it")
        score.check("10", program.err.read_text(), f"{name} waits for a majority, and does not say so")
    signalled = programs.pop("signalled").process
    signalled.terminate()
    score.check("10", wait_for(lambda: signalled.poll() is not None, 10), "a signal did not end the wait")
    rack.heal()
    for name, program in programs.items():
        status, row = program.process.wait(60), rack.rows("tasks")[name]
        allowed = [(7, "exited")] + ([] if name == "plain" else [(123, "failed")])
        score.check("7", (status, row["state"]) in allowed, f"{name} gave {status}, and the rack has {row}")
    score.check("10", wait_for(lambda: rack.rows("tasks")["signalled"]["state"] == "exited"), "an end was dropped")
    score.seen["ends without a majority"] += len(options)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    endings(rack, score, draw)
    command, programs = build(rack.folder), list[Program]()
    for kind in itertools.cycle(["memory", "active", "pager", "memory", "processor", "move", "end"]):
        if time.monotonic() > deadline:
            break
        if not programs or programs[-1].process.poll() is not None:
            name, home = f"threads{len(programs)}", draw.choice(PROCESSORS)
            programs.append(Program(rack, name, "--on", home, command=command, local=draw.choice(CAPS)))
        program = programs[-1]
        score.check("10", program.progresses(), f"{program.name} did not resume")
        time.sleep(1)
        if kind == "pager":
            send(program.process.pid, signal.SIGSTOP)
            time.sleep(2)
            send(program.process.pid, signal.SIGCONT)
        elif kind == "move":
            rack.rearrange(draw, [])
        elif kind == "end":
            program.finish()
        else:
            inject_faults(rack, score, draw, [kind], rack.rows("tasks")[program.name]["blades"] or ["r0-mem0"])
    declared = rack.deaths()
    for program in programs:
        program.judge(score, declared)
        causes = [event["part"] for event in rack.events("declared") if program.name in event["tasks"]]
        score.check("7", set(causes) <= set(PROCESSORS), f"{program.name} died with {causes}")
        score.seen["rounds of threads"] += len(program.rounds())
