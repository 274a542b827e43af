"""A move that is refused for lack of quota harms none of the tenant's other tasks. CONTROL=1 tries no move.

A tenant may have 160 MiB of remote memory. Its quiet cache has 200 MB, all local. Its worker needs about 50 MiB of remote memory for each job.
`move` writes the cache out until the quota is full, and is then refused. Those pages stay remote though the cache's cap has room for them, so the
worker is ended at its next job, and the tenant can start no task. A drain begins with the same move."""
# id: use-10 at 27a980e6

import time

from file_rack import FileRack
from harness import CONTROL, PIPED, main, need, say, until
from moves.servers import use_criu

CACHE = "import os, time; data = os.urandom(200_000_000); print('filled', flush=True); time.sleep(600)"
WORKER = """import os, time
while not os.path.exists("job"):
    time.sleep(0.1)
data = [os.urandom(1 << 20) for _ in range(70)]
"""


def test():
    use_criu()
    with FileRack() as rack:
        rack.spec("[class.warm]\nrestart = true\nmovable = true\n")
        rack("tenant", "set", "web", "--memory", "160MiB")
        options = "--tenant", "web", "--name", "cache", "--fate", "warm", "--local", "256MiB"
        rack("run", "--detach", *options, "--", "/usr/bin/python3", "-c", CACHE, cwd=rack.root)
        until("the cache", lambda: "filled" in rack("logs", "--tenant", "web", "cache"))
        words = "run", "--tenant", "web", "--name", "worker", "--local", "32MiB", "--", "/usr/bin/python3", "-c", WORKER
        worker = rack.launch(*rack.argv(*words), cwd=rack.root, **PIPED)
        until("the worker", lambda: "worker" in rack.running())
        if not CONTROL:
            need(rack.show("move", "--tenant", "web", "cache").returncode == 1, "the move is refused")
        time.sleep(20)
        say(rack("tenant", "list").splitlines()[-1])
        (rack.root / "job").touch()
        said = worker.communicate(timeout=60)[0].strip()
        return worker.returncode != 0, f"the worker's job, 20 s later, gave {worker.returncode}: {said!r}"


main(test)
