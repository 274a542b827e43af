"""A Redis that saves at SIGTERM is stopped in the pause of a move. It must save, or `stop` must exit with 1.

MODE=apply takes the service out of its tenant's file instead, and MODE=down stops the cluster. CONTROL=1 stops it once the move has ended."""
# id: move-2 at 27a980e6
# variants: MODE=apply MODE=down
# one way: a movable service is always traced

from harness import CONTROL, MODE, PIPED, Rack, finish, has_exited, main, own_network, say, sh, until
from moves.servers import CLASS, PORT, use_criu

FILE = f"""tenant = "default"
[service.cache]
command = ["redis-server", "--port", "{PORT}", "--save", "3600 1"]
local = "24MiB"
fate = "svc"
min_uptime = "0s"
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        full, empty, dump, silent = rack.root / "full.toml", rack.root / "empty.toml", rack.root / "dump.rdb", []
        full.write_text(FILE)
        empty.write_text('tenant = "default"\n')
        for _ in range(5):
            dump.unlink(missing_ok=True)
            rack("apply", full)
            until("a write", lambda: sh("redis-cli", "-p", PORT, "set", "a", "b", check=False).stdout == "OK\n")
            pid, move = rack.task("cache")["pid"], rack.launch(*rack.argv("move", "cache"), **PIPED)
            until("the source's end", lambda pid=pid: has_exited(pid), 30, 0.001)
            if CONTROL:
                move.wait()
            stop = rack.attempt(*{"apply": ["apply", empty], "down": ["down"]}.get(MODE, ["stop", "cache"]))
            say(f"status {stop.returncode}, {(stop.stdout + stop.stderr).strip()!r}; saved: {dump.exists()}; move: {finish(move, 3)}")
            silent += [stop.stdout.strip()] if stop.returncode == 0 and not dump.exists() else []
            if MODE == "down":
                rack.up_again()
        return silent, f"{len(silent)} of 5 stops reported success, though Redis had not saved"


use_criu()
own_network()
main(test)
