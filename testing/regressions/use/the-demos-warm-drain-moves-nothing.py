"""The last step of `fatewire demo` moves its Redis off the drained blade. CONTROL=1 makes the same drain by hand, with no client connected.

Promise: the README's first command, and the demo's own words, "a warm cache would now leave a drained processor blade". The move fails in
every run with one of CRIU's errors. The demo still says that all reads were right, and exits with 0.

Cause (proven by CRIU's message): the demo's client keeps a Unix connection open (crates/fatewire/src/demo/drain.rs:54), which CRIU
refuses to save, and lines 59-78 never check that the service has left.
"""
# id: use-2 at 27a980e6
# expected to fail: The demo's warm drain moves nothing, and the demo exits with 0.

from file_rack import FileRack
from harness import CONTROL, FATEWIRE, main, need, sh, until
from moves.servers import use_criu


def by_hand():
    with FileRack() as rack:
        rack.spec("[class.warm]\nrestart = true\nmovable = true\n")
        server = "redis-server", "--port", 0, "--save", "", "--dir", "/", "--unixsocket", rack.path("redis.sock")
        rack("run", "--detach", "--tenant", "web", "--name", "redis", "--fate", "warm", "--local", "16MiB", "--", *server)
        until("Redis", lambda: "PONG" in sh("redis-cli", "-s", server[-1], "ping", check=False).stdout)
        return rack.show("drain", rack.running()["redis"]["processor"])


def test():
    use_criu()
    done = by_hand() if CONTROL else sh(FATEWIRE, "demo", check=False, timeout=110)
    said = [line.strip() for line in (done.stdout + done.stderr).splitlines() if "redis of" in line]
    need(said, "the demo did not reach its drain")
    return not any("moved redis" in line for line in said), f"it exited with {done.returncode}, and said {said}"


main(test)
