"""Faults that the rack cannot ride out: no majority, no switch, no copy, and no pager."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from .history import stamp
from .ledger import Ledger
from .rack import Program, Rack, send, wait_for


def minority(rack: Rack, ledger: Ledger, draw: random.Random, victim: str) -> None:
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
            ledger.check("6", done.returncode == status and "majority" in done.stderr, f"{args} gave {done}")
        ledger.check("6", time.time_ns() - began < 10e9, "the refusals took over 10 s")
        ledger.check("6", rack.status()["stale"], "status does not say that it is stale")
        disk.write(0, stamp(name, 0, 1))
        ledger.check("6", disk.try_read(0) == stamp(name, 0, 1), "a running task did not carry on")
        rack.kill(victim)
        write = threads.submit(disk.write, 0, stamp(name, 0, 2))
        ledger.check("6", not wait([write], 3).done, f"a write ended without {victim} or a majority")
        ended = time.time_ns()
        rack.heal()
        ledger.check("10", write.exception() is None, f"the waiting write gave {write.exception()!r}")
    ledger.check("1", disk.try_read(0) == stamp(name, 0, 2), "the waiting write was lost")
    guesses = [e for kind in ("declared", "promoted") for e in rack.events(kind, began) if e["unix_ns"] < ended]
    ledger.check("6", not guesses, f"a minority decided {guesses}")


def no_switch(rack: Rack, ledger: Ledger) -> None:
    """NBD fails by its deadline, a program waits and says why, and both go on when a switch is back."""
    rack.must("region", "create", "waiting", "--size", "1MiB")
    _, disk = rack.attach("waiting")
    disk.write(0, stamp("waiting", 0, 1))
    program = Program(rack, "patient")
    program.progresses()
    rack.kill("r0-switch0", "r0-switch1")
    began = time.monotonic()
    ledger.check("10", disk.try_read(0) is None and time.monotonic() - began < 33, "no error within 30 s")
    ledger.check("10", program.err.read_text(), "a waiting program says nothing on stderr")
    ledger.check("10", rack.rows("tasks")["patient"]["waiting"], "status does not say why a program waits")
    ledger.check("10", rack.rows("regions")["waiting"]["state"] == "unavailable", "a region with no switch is fine")
    rack.heal()
    ledger.check("10", disk.try_read(0) == stamp("waiting", 0, 1), "the export did not resume")
    ledger.check("10", program.progresses() and program.process.poll() is None, "the program did not resume")
    program.judge(ledger, rack.deaths())


def doomed_programs(rack: Rack, ledger: Ledger) -> None:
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
    ledger.check("7", "strict" in declared and "lucky" not in declared, f"one copy's death ended {declared}")
    lucky.judge(ledger, declared)
    strict.judge(ledger, declared)

    bereft = Program(rack, "bereft", *on)
    bereft.progresses()
    rack.kill("r0-mem0", "r0-mem1")
    ledger.check("8", wait_for(lambda: bereft.process.poll() == 123), "a program outlived both its copies")
    bereft.judge(ledger, rack.deaths())
    rack.heal()

    orphan = Program(rack, "orphan")
    orphan.progresses()
    state = Path(f"/proc/{rack.rows('tasks')['orphan']['pid']}/cwd")
    orphan.process.kill()
    ledger.check("8", wait_for(lambda: not state.exists(), 10), "a program outlived its pager")
    ledger.check("8", "WRONG" not in orphan.out.read_text(), "a program read a wrong page as its pager died")
    ledger.check("8", wait_for(lambda: rack.rows("tasks")["orphan"]["cause"], 10), "a pager's death has no cause")


def play(rack: Rack, ledger: Ledger, draw: random.Random, _seconds: float) -> None:
    minority(rack, ledger, draw, "r0-mem0")
    minority(rack, ledger, draw, rack.having("active"))
    doomed_programs(rack, ledger)
    no_switch(rack, ledger)
