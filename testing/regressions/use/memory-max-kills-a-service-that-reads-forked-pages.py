# variants: MODE=workers MODE=neighbour
"""`memory_max` counts a page that processes share since a fork once, also after it has been remote. Nothing here writes such a page.

A Redis takes 160 MiB natively, with its saving child. It runs under `memory_max = "230MiB"`. It is drained with its memory, and then runs BGSAVE while a client reads. The rack
must not end it. With MODE=neighbour nothing moves: a batch job takes its loan for a moment. With MODE=workers the service is four
forked workers that read one table of 60 MiB under a limit of 128, which are drained. CONTROL=1 leaves out the drain and the job.

Promise: docs/sizing.md, "`--memory-max` counts each of the program's pages once, wherever it is". docs/local-memory.md, "A page that processes
share since a fork is charged once and stored once. When one of them writes it, the copy is charged". docs/operations.md, "No task dies of a drain".
"""
# id: use-6 at 27a980e6

import json

from file_rack import FileRack
from harness import CONTROL, MODE, main, need, say, sh, until, wait
from moves.servers import use_criu

WORKERS = """import hashlib, os, time
table = os.urandom(60 << 20)
digest = hashlib.md5(table).digest()
for _ in range(3):
    if not os.fork():
        break
open(f"ready-{os.getpid()}", "w").close()
while hashlib.md5(table).digest() == digest:
    time.sleep(0.5)
"""
REDIS = ["redis-server", "--port", "6400", "--save", "", "--enable-debug-command", "yes"]
JOB = "import os, time; data = [os.urandom(1 << 20) for _ in range(300)]; time.sleep(2)"


def ask(*words):
    return sh("redis-cli", "-p", 6400, *words, check=False, timeout=60).stdout.strip()


def test():
    use_criu()
    with FileRack() as rack:
        rack("pool", "--size", "400MiB")
        rack.spec(f"[class.svc]\nrestart = true\nmovable = {str(MODE != 'neighbour').lower()}\n")
        command, floor, limit = (["/usr/bin/python3", "-c", WORKERS], 100, 128) if MODE == "workers" else (REDIS, 32, 230)
        rack.write(f"[service.a]\ncommand = {json.dumps(command)}\nlocal = '{floor}MiB..'\nmemory_max = '{limit}MiB'\nfate = 'svc'\n")
        rack("apply", rack.file)
        if MODE == "workers":
            until("the workers", lambda: len(list(rack.root.glob("ready-*"))) == 4)
        else:
            until("Redis", lambda: ask("ping") == "PONG")
            need(ask("debug", "populate", 140_000, "key", 1000) == "OK", "the data")
        if MODE == "neighbour" and not CONTROL:
            rack("run", "--local", "360MiB", "--", "/usr/bin/python3", "-c", JOB)
        elif not CONTROL:
            need("runs on" not in rack.show("drain", rack.running()["a"]["processor"]).stderr, "the move was refused")
        if MODE != "workers":
            ask("bgsave")
            ask("debug", "digest")
        ends = wait(lambda: [line for line in rack("logs", "--tenant", "web", "a").splitlines() if "was ended" in line], 15, 0.5)
        say(*(it["cause"] for it in rack.events() if it.get("tasks")))
        return ends, f"its log says {ends}"


main(test)
