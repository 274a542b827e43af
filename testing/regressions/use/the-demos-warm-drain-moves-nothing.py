"""The last step of `fatewire demo` moves its Redis off the drained blade. CONTROL=1 makes the same drain by hand, with no client connected."""
# id: use-2 at 27a980e6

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
