"""A service holds a robust mutex in a file that it has mapped from its `--volume`, and moves. The mutex must still be held, or the move must be refused.

Promise: docs/moving.md keeps memory, threads, and the open files on a `--volume` the same.
Cause (read, and the lock gives EOWNERDEAD): the source's program is killed with its robust lists in place (crates/access/pager/src/trace/moving/departure.rs, `kill_parked`).
So its death marks each held mutex as abandoned in the shared file, which the heir then maps. The holder goes on in its critical section, and a waiter enters too.

MODE=host keeps the file on the host. CONTROL=1 leaves the service where it is."""
# id: move-15 at 27a980e6
# expected to fail: A held robust mutex in a mapped file goes to a second thread. LMDB gives `MDB_PANIC` from then on.
# loss: wrong answer
# variants: MODE=host
# one way: a movable service is always traced

import time

from harness import CONTROL, MODE, Rack, main, own_network, say, until, wait
from moves.servers import CLASS, use_criu


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "32MiB")
        (rack.root / "data").mkdir()
        volume = [] if MODE == "host" else ["--volume", f"data:{rack.root}/data"]
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "24MiB", *volume, "--", rack.build("robust.c"), cwd=rack.root)
        until("its start", lambda: "ready" in rack("logs", "it"))
        if not CONTROL:
            moved = rack.attempt("move", "it")
            say(moved.stdout.strip(), moved.stderr.strip())
        time.sleep(1)
        (rack.root / "go").touch()
        wait(lambda: "checked" in rack("logs", "it"), 10)
        return (log := rack("logs", "it").splitlines()) != ["ready", "checked"], f"its log is {log}"


use_criu()
own_network()
main(test)
