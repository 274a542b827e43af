"""Harms one party or bystander at one step of a move."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

from harness import finish, read_proc, tracer_of, wait
from harness.driver import has_exited

from moves.client import Client
from moves.hosts import NAME, PROCESSORS, MovingRack

STEPS = "emptying", "dump", "handover", "restore", "arrival"
# The service must keep its memory, whatever happens to these.
BYSTANDERS = "switch", "leader", "memory", "command"
PARTIES = "program", "source", "criu", "heir", "source's blade", "heir's blade"
# A cut takes the victim's whole host from the rest of the rack, but not from the client.
HAVE_HOSTS = "switch", "leader", "memory", "source's blade", "heir's blade"
# One is shorter than the silence that counts as death, and one is longer.
SECONDS = 0.05, 1.5
MOVE_SECONDS = 60


@dataclass(frozen=True)
class Fault:
    harm: str
    victim: str
    step: str

    def is_possible(self) -> bool:
        if self.harm == "cut":
            return self.victim in HAVE_HOSTS
        steps = {"program": STEPS[:2], "source": STEPS[:2], "criu": ("dump", "restore"), "heir": STEPS[3:]}
        return self.step in steps.get(self.victim, STEPS)


def all_faults() -> list[Fault]:
    faults = (Fault(harm, who, step) for harm in ("kill", "pause", "cut") for who in BYSTANDERS + PARTIES for step in STEPS)
    return [it for it in faults if it.is_possible()]


@dataclass
class Outcome:
    """`was_in_time` says that the harm was done while the move was still under way."""

    status: int | None
    said: str
    was_in_time: bool
    is_cold: bool = False


def strike(rack: MovingRack, fault: Fault, dice: random.Random) -> Outcome:
    task = rack.task(NAME)
    assert task
    source, heir = sorted(PROCESSORS, key=lambda it: it != task["processor"])
    roles = {"switch": "active", "leader": "leader"}
    parts = {"source's blade": source, "heir's blade": heir, "memory": f"{dice.choice('abc')}-r0-mem0"}
    part = rack.part(roles[fault.victim])["name"] if fault.victim in roles else parts.get(fault.victim)
    pids = {"source": tracer_of(task["pid"]), "program": task["pid"]}
    pids |= {fault.victim: rack.owner(part).pid(part)} if part else {}
    asker = rack[dice.choice("abc")]
    move = rack.launch(*asker.argv("move", NAME), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    pids["command"] = move.pid

    def sees_criu(blade: str) -> bool:
        for pid in rack.under(blade, "cmdline", "--images-dir")[:1]:
            with contextlib.suppress(IndexError):
                pids["criu"], pids["heir"] = pid, int(read_proc(pid, "stat").rpartition(")")[2].split()[1])
                return True
        return False

    signs: dict[str, list[Callable[[], bool]]] = {
        "emptying": [],
        "dump": [lambda: sees_criu(source)],
        "handover": [lambda: has_exited(task["pid"])],
        "restore": [lambda: sees_criu(heir)],
        "arrival": [lambda: sees_criu(heir), lambda: not sees_criu(heir)],
    }
    for sign in signs[fault.step]:
        while move.poll() is None and not sign():
            time.sleep(0.001)
    time.sleep(dice.uniform(0, 0.3 if fault.step == "emptying" else 0.02))
    was_in_time, seconds = move.poll() is None, dice.choice(SECONDS)
    if fault.harm == "cut":
        assert part
        rack.cut([rack.host_of(part)], [it for it in rack.shares if it != rack.host_of(part)])
        time.sleep(seconds)
        rack.heal()
    elif pid := pids.get(fault.victim):
        try:
            os.kill(pid, signal.SIGKILL if fault.harm == "kill" else signal.SIGSTOP)
        except ProcessLookupError:
            was_in_time = False
        if fault.harm == "pause":
            time.sleep(seconds)
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    return Outcome(*finish(move, MOVE_SECONDS), was_in_time)


def endure(rack: MovingRack, client: Client, fault: Fault, dice: random.Random) -> Outcome:
    """Moves the service under a fault, and mends the rack. Every broken promise is added to `client.wrong`."""
    cold, outcome = client.cold, strike(rack, fault, dice)
    if outcome.status is None:
        client.wrong.append("the move has hung")
        return outcome
    rack.mend()

    def is_settled() -> bool:
        task = rack.task(NAME) or {}
        attempts = [it for blade in PROCESSORS for it in rack.under(blade, "cmdline", "--service=")]
        numbers = {word for it in attempts for word in read_proc(it, "cmdline").split("\0") if word.startswith("--attempt=")}
        return task.get("state") == "running" and bool(task.get("pid")) and len(numbers) == 1

    if not wait(is_settled, 90):
        client.wrong.append("there is not just one attempt")
    client.check_all()
    outcome.is_cold = client.cold != cold
    if outcome.is_cold and fault.victim in BYSTANDERS:
        client.wrong.append("the harm to a bystander has cost the memory")
    return outcome
