"""Redis is saving in the background. Five clients connected before that began, and five afterwards. It moves within one host.
The later five lose their connections, with the writes that they then send.

CONTROL=1 moves it without a save."""
# id: report-4 at 27a980e6
# one way: a movable service is always traced

from harness import CONTROL, until
from moved import movable_rack, run
from moves.servers import Connection, Redis


def connect():
    try:
        return Connection("127.0.0.1")
    except OSError:
        return None


def is_answered(client):
    try:
        return Redis.ask(client, ("get", 1)) == [b"kept"]
    except OSError:
        return False


def test():
    rack = movable_rack()
    command = *Redis(0).command(rack.root), "--rdb-key-save-delay", 100000
    rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "32MiB", "--", *command, cwd=rack.root)
    early = [until("Redis", connect) for _ in range(5)]
    Redis.ask(early[0], *(("set", key, "kept") for key in range(300)))
    if not CONTROL:
        Redis.ask(early[0], ("bgsave",))
    late = [connect() for _ in range(5)]
    until("every client's answer", lambda: all(map(is_answered, early + late)))
    done = rack.attempt("move", "it")
    kept = [sum(map(is_answered, it)) for it in (early, late)]
    return kept != [5, 5], f"{kept[0]} of 5 earlier and {kept[1]} of 5 later clients are still served; `move` said {done.stdout + done.stderr!r}"


run(test)
