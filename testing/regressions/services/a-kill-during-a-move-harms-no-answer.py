"""One process is killed at a random moment of each move of a Redis under checked load. MODE=pause stops it for a while instead.

No answer may be wrong, and one copy must serve again. It must keep its memory unless the victim took part in the move.
ROUNDS repeats the list of victims, and SEED changes the moments. CONTROL=1 spares them all."""
# variants: MODE=pause
# one way: a movable service is always traced

import contextlib
import os
import random
import signal
import subprocess
import time

from harness import (
    CONTROL,
    MODE,
    Rack,
    children,
    eventually,
    finish,
    main,
    own_network,
    read_proc,
    say,
    tracer_of,
    until,
)
from harness.namespaces import is_healthy
from movable import CLASS, REDIS, Client, use_criu

BYSTANDERS = ["active", "leader", "memory", "command"]
PARTIES = ["dump", "restore", "source", "heir", "source's blade", "heir's blade", "program"]
# Longer than the silence that counts as death.
PAUSE = 1.5


def descendants(pid):
    with contextlib.suppress(OSError):
        return [it for child in children(pid) for it in (child, *descendants(child))]
    return []


def under(pid, file, text):
    with contextlib.suppress(OSError):
        return [it for it in descendants(pid) if text in read_proc(it, file)]
    return []


def parent(pid):
    return int(read_proc(pid, "stat").rpartition(")")[2].split()[1])


def harm(pid):
    os.kill(pid, signal.SIGSTOP if MODE == "pause" else signal.SIGKILL)
    if MODE == "pause":
        time.sleep(PAUSE)
        os.kill(pid, signal.SIGCONT)


def strike(rack, victim, moments):
    """Moves the service and harms `victim` meanwhile. Returns the status and the output of `move`."""
    task = rack.task("cache")
    source, heir = sorted(["r0-proc0", "r0-proc1"], key=lambda it: it != task["processor"])
    parts = {"source's blade": source, "heir's blade": heir, "memory": "r0-mem0"}
    part = rack.part(victim)["name"] if victim in ("active", "leader") else parts.get(victim)
    pids = {victim: rack.pid(part)} if part else {"source": tracer_of(task["pid"]), "program": task["pid"]}
    is_late = victim in ("restore", "heir") or (victim not in ("dump", "source", "program") and moments.random() < 0.5)
    blade, criu = rack.pid(heir if is_late else source), []
    move = rack.launch(*rack.argv("move", "cache"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while not criu and move.poll() is None:
        criu = under(blade, "cmdline", "--images-dir")
    with contextlib.suppress(OSError, IndexError):
        pid = {"command": move.pid, "heir": parent(criu[0]), **pids}.get(victim, criu[0])
        time.sleep(moments.uniform(0, 0.06 if victim in ("dump", "restore") else 0.2))
        if not CONTROL:
            harm(pid)
    said = finish(move, 30)
    if part:
        until(f"{part} to be back", lambda: rack.start(part, check=False) and rack.part(part)["state"] == "live")
    return said


def test():
    moments = random.Random(int(os.environ.get("SEED", "0")))
    with Rack("--processors", 2, "--memory", 3, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "cache", "--fate", "svc", "--local", "24MiB", "--", *REDIS, "--dir", rack.root)
        client = Client(8000)
        for victim in (BYSTANDERS + PARTIES) * int(os.environ.get("ROUNDS", "1")):
            cold, (status, said) = client.cold, strike(rack, victim, moments)
            say(victim, status, said[-200:])
            if status is None:
                return True, f"the move has hung after the harm to the {victim}"
            until("the rack to be healthy", lambda: is_healthy(rack.status()))
            client.check_all()
            if client.cold != cold and victim in BYSTANDERS:
                client.wrong.append(f"the harm to the {victim} has cost the memory")
            copies = lambda: sum(len(under(it, "comm", "redis-server")) for it in rack.pids().values())
            eventually("the copies of Redis", copies, 1)
        client.close()
        return client.wrong, f"{client.answers} answers, {client.cold} cold starts, and wrong: {client.wrong[:3]}"


use_criu()
own_network()
main(test)
