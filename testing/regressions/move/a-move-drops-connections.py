"""A Redis with 4,000 clients moves within one host. Each must keep its connection, or the move must be refused.

MODE=pause has 100 clients, and stops the controller's replicas for 13 s in the pause. A filled locker closes after 10 s (crates/host/node/src/processor/lockers.rs:12).
MODE=restart has 100 clients, and restarts the other processor blade in the pause. Lockers do not outlast that, and only the chosen blade has one.
CONTROL=1 moves it with 100 clients and no fault."""
# id: move-7 at 27a980e6
# variants: MODE=pause MODE=restart
# one way: a movable service is always traced

import resource
import time

from harness import (
    CONTROL,
    MODE,
    PIPED,
    Rack,
    finish,
    has_exited,
    main,
    need,
    own_network,
    pause,
    read_proc,
    say,
    sh,
    until,
)
from moves.servers import CLASS, PORT, Connection, Redis, use_criu


def answers(connection):
    try:
        return Redis.ask(connection, ("get", "a")) == [b"b"]
    except OSError:
        return False


def test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (12_000, 12_000))
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "cache", "--fate", "svc", "--local", "64MiB", "--on", "r0-proc0", "--", *Redis(0).command(rack.root))
        until("a write", lambda: sh("redis-cli", "-p", PORT, "set", "a", "b", check=False).stdout == "OK\n")
        clients = []
        for _ in range(100 if CONTROL or MODE else 4000):
            clients.append(Connection("127.0.0.1"))
            need(answers(clients[-1]), "a client got no answer")
        replicas, pid = [rack.pid(f"ctl{it}") for it in range(3)], rack.task("cache")["pid"]
        move = rack.launch(*rack.argv("move", "cache"), **PIPED)
        if MODE and not CONTROL:
            until("the pause", lambda: "TracerPid:\t0\n" in read_proc(pid, "status") or has_exited(pid), 30, 0.001)
            if MODE == "pause":
                pause(replicas, 13)
            else:
                say(rack.attempt("restart", "r0-proc1"))
        status, said = finish(move, 90)
        time.sleep(0.5)
        need(answers(Connection("127.0.0.1")), f"it has lost its memory: {said}")
        lost = sum(not answers(it) for it in clients)
        return lost, f"{lost} of {len(clients)} connections were lost, and `move` gave {status}: {said.splitlines()[-1]}"


use_criu()
own_network()
main(test)
