"""A Redis is arriving on a processor blade when that is drained, as when two drains overlap. It must move on with its memory, or the drain must fail.

MODE=spawn has no other command. Its service keeps starting programs with `vfork`, which a hold can catch midway.
CONTROL=1 waits for the move to end first, or starts no programs."""
# id: move-11 at 27a980e6
# variants: MODE=spawn
# one way: a movable service is always traced

import json

from caches import ask, write_file
from harness import CONTROL, MODE, PIPED, Rack, finish, has_exited, main, own_network, say, until
from moves.servers import CLASS, use_criu

ROUNDS = 12
SPAWNER = f"""import subprocess, threading, time
def work():
    while True:
        {"time.sleep(1)" if CONTROL else "subprocess.run(['true'])"}
heap = bytearray(b'x' * (40 << 20))
print('started', flush=True)
[threading.Thread(target=work).start() for _ in range(2)]
"""


def drain(rack, blade):
    done = rack.attempt("drain", blade)
    say(done.returncode, done.stderr.strip().replace("\n", " "))
    rack("undrain", blade)


def arrivals(rack):
    rack("apply", write_file(rack))
    for _ in range(ROUNDS):
        ask("set", "a", "b")
        task = rack.task("cache")
        move = rack.launch(*rack.argv("move", "cache"), **PIPED)
        until("the source's end", lambda task=task: has_exited(task["pid"]), 30, 0.001)
        until("the heir", lambda task=task: rack.task("cache")["id"] != task["id"], 30, 0.001)
        if CONTROL:
            move.wait()
        drain(rack, rack.task("cache")["processor"])
        finish(move, 60)
        yield ask("get", "a") != "b"


def spawns(rack):
    keys = f'command = {json.dumps(["/usr/bin/python3", "-c", SPAWNER])}\nlocal = "32MiB"\nfate = "svc"\nmin_uptime = "0s"\n'
    (rack.root / "file.toml").write_text(f'tenant = "default"\n[service.it]\n{keys}')
    rack("apply", rack.root / "file.toml")
    starts = 1
    for _ in range(ROUNDS):
        until("its start", lambda starts=starts: rack("logs", "it").count("started") >= starts)
        old = rack.task("it")
        done = rack.attempt("drain", old["processor"])
        say(done.returncode, done.stderr.strip().replace("\n", " "))
        rack("undrain", old["processor"])
        yield (is_empty := done.returncode == 0 and "empty memory" in done.stderr)
        starts += is_empty


def test():
    with Rack("--processors", 3, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        emptied = sum((spawns if MODE == "spawn" else arrivals)(rack))
        return emptied, f"the service lost its memory in {emptied} of {ROUNDS} drains"


use_criu()
own_network()
main(test)
