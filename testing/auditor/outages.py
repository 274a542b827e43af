"""Checks the behaviour under faults that the rack cannot hide: the loss of the majority, both switches, all copies or a
pager.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness.driver import send, wait_for

from .history import stamp
from .rack import AuditRack, Program
from .scorecard import Scorecard


def minority(rack: AuditRack, score: Scorecard, draw: random.Random, victim: str) -> None:
    """Without a majority old tasks carry on, new ones are refused, and a further death is not acted on."""
    name = f"kept-{victim}"
    rack.must("region", "create", name, "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
    _, disk = rack.attach(name)
    rack.pause(*draw.sample(["ctl0", "ctl1", "ctl2"], 2))
    time.sleep(2)
    began = time.time_ns()
    refusals = [
        (1, ["region", "create", f"refused-{victim}", "--size", "1MiB"]),
        (1, ["export", name]),
        (125, ["run", "--local", "8MiB", "--", "true"]),
    ]
    with ThreadPoolExecutor() as threads:
        for (status, args), done in zip(refusals, threads.map(lambda it: rack.call(*it[1]), refusals), strict=True):
            score.check("6", done.returncode == status and "majority" in done.stderr, f"{args} gave {done}")
        score.check("6", time.time_ns() - began < 10e9, "the refusals took over 10 s")
        score.check("6", rack.status()["stale"], "status does not say that it is stale")
        disk.write(0, stamp(name, 0, 1))
        score.check("6", disk.try_read(0) == stamp(name, 0, 1), "a running task did not carry on")
        rack.kill(victim)
        write = threads.submit(disk.write, 0, stamp(name, 0, 2))
        score.check("6", not wait([write], 3).done, f"a write ended without {victim} or a majority")
        ended = time.time_ns()
        rack.heal()
        score.check("10", write.exception() is None, f"the waiting write gave {write.exception()!r}")
    score.check("1", disk.try_read(0) == stamp(name, 0, 2), "the waiting write was lost")
    guesses = [e for kind in ("declared", "promoted") for e in rack.events(kind, began) if e["unix_ns"] < ended]
    score.check("6", not guesses, f"a minority decided {guesses}")


def no_switch(rack: AuditRack, score: Scorecard) -> None:
    """Kills both switches. NBD must fail by its deadline, a program must wait and say why, and both must then resume.
    """
    rack.must("region", "create", "waiting", "--size", "1MiB")
    _, disk = rack.attach("waiting")
    disk.write(0, stamp("waiting", 0, 1))
    program = Program(rack, "patient")
    program.progresses()
    rack.kill("r0-switch0", "r0-switch1")
    began = time.monotonic()
    score.check("10", disk.try_read(0) is None and time.monotonic() - began < 33, "no error within 30 s")
    score.check("10", program.err.read_text(), "a waiting program says nothing on stderr")
    score.check("10", rack.rows("tasks")["patient"]["waiting"], "status does not say why a program waits")
    score.check("10", rack.rows("regions")["waiting"]["state"] == "unavailable", "a region with no switch is fine")
    rack.heal()
    score.check("10", disk.try_read(0) == stamp("waiting", 0, 1), "the export did not resume")
    score.check("10", program.progresses() and program.process.poll() is None, "the program did not resume")
    program.judge(score, rack.deaths())


def doomed_programs(rack: AuditRack, score: Scorecard) -> None:
    on = ["--memory-on", "r0-mem0,r0-mem1"]
    lucky, strict = Program(rack, "lucky", *on), Program(rack, "strict", *on, "--fate", "process")
    lucky.progresses()
    strict.progresses()
    rack.kill("r0-mem0")
    rack.heal()
    send(lucky.process.pid, signal.SIGSTOP)
    time.sleep(2)
    send(lucky.process.pid, signal.SIGCONT)
    lucky.progresses()
    declared = rack.deaths()
    score.check("7", "strict" in declared and "lucky" not in declared, f"one copy's death ended {declared}")
    lucky.judge(score, declared)
    strict.judge(score, declared)

    bereft = Program(rack, "bereft", *on)
    bereft.progresses()
    rack.kill("r0-mem0", "r0-mem1")
    score.check("8", wait_for(lambda: bereft.process.poll() == 123), "a program outlived both its copies")
    bereft.judge(score, rack.deaths())
    rack.heal()

    orphan = Program(rack, "orphan")
    orphan.progresses()
    state = Path(f"/proc/{rack.rows('tasks')['orphan']['pid']}/cwd")
    orphan.process.kill()
    score.check("8", wait_for(lambda: not state.exists(), 10), "a program outlived its pager")
    score.check("8", "WRONG" not in orphan.out.read_text(), "a program read a wrong page as its pager died")
    score.check("8", wait_for(lambda: rack.rows("tasks")["orphan"]["cause"], 10), "a pager's death has no cause")


def play(rack: AuditRack, score: Scorecard, draw: random.Random, _seconds: float) -> None:
    minority(rack, score, draw, "r0-mem0")
    minority(rack, score, draw, rack.having("active"))
    doomed_programs(rack, score)
    no_switch(rack, score)
