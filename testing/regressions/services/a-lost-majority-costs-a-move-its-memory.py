"""The controller loses its majority for seven seconds, just as a moving service's new task starts. The service must
stay paused, and keep its memory. With MODE=volume it is lost as that task's mount starts. CONTROL=1 pauses one replica only."""
# variants: MODE=volume
# one way: a movable service is always traced

import contextlib

from harness import CONTROL, MODE, PIPED, Rack, children, finish, main, own_network, pause, read_proc, until
from moves.servers import CLASS, use_criu


def descendants(pid):
    with contextlib.suppress(OSError):
        for child in children(pid):
            yield child
            yield from descendants(child)


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "64MiB")
        options = ["--local", "16MiB", *["--volume", f"data:{rack.root}/data"] * (MODE == "volume")]
        rack("run", "--detach", "--name", "sleeper", "--fate", "svc", *options, "--", "sleep", "999", cwd=rack.root)
        task = until("its process", lambda: (it := rack.task("sleeper"))["pid"] and it)
        blade = rack.pid(next(it for it in ("r0-proc0", "r0-proc1") if it != task["processor"]))
        replicas = [it["pid"] for it in rack.rows("parts") if it["role"] == "follower"][: 2 - CONTROL]
        move = rack.launch(*rack.argv("move", "sleeper"), **PIPED)
        word = "sleeper@data" if MODE == "volume" else "--attempt=1"
        until("the new process", lambda: any(word in read_proc(it, "cmdline") for it in descendants(blade)), 30, 0.0002)
        pause(replicas, 7)
        said = finish(move, 60)[1]
        return move.returncode != 0 or "empty memory" in said, f"`move` said {said!r}"


use_criu()
own_network()
main(test)
