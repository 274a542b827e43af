"""While a Redis moves, `apply` is given its file with another `local`. That needs no restart, so Redis must keep its memory.

CONTROL=1 waits for the move to end first."""
# id: move-10 at 27a980e6
# one way: a movable service is always traced

from caches import ask, write_file
from harness import CONTROL, PIPED, Rack, finish, has_exited, main, own_network, read_proc, say, until
from moves.servers import CLASS, use_criu

ROUNDS = 24


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        files, emptied = [write_file(rack, it) for it in ("24MiB", "32MiB")], 0
        rack("apply", files[0])
        for number in range(1, ROUNDS + 1):
            ask("set", "a", "b")
            pid, move = rack.task("cache")["pid"], rack.launch(*rack.argv("move", "cache"), **PIPED)
            until("the pause", lambda pid=pid: "TracerPid:\t0\n" in read_proc(pid, "status") or has_exited(pid), 30, 0.001)
            if CONTROL:
                move.wait()
            applied, moved = rack.attempt("apply", files[number % 2]), finish(move, 60)
            emptied += (found := ask("get", "a")) != "b"
            say(f"apply: {applied.returncode} {applied.stdout.strip()!r}; move: {moved}; the key holds {found!r}")
        return emptied, f"Redis lost its memory in {emptied} of {ROUNDS} rounds"


use_criu()
own_network()
main(test)
