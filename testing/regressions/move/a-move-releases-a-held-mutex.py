"""A service holds a robust mutex in a file that it has mapped from its `--volume`, and moves. The mutex must still be held, or the move must be refused.

MODE=host keeps the file on the host. CONTROL=1 leaves the service where it is."""
# id: move-15 at 27a980e6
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
