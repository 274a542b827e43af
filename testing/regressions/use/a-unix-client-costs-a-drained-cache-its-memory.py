"""A drain keeps the memory of a movable Redis that has one idle client on its Unix socket. CONTROL=1 closes the client first.

Promise: docs/moving.md, "`drain` does the same for every service that allows it". Its tables neither refuse Unix connections nor
say that they are closed, and the project's own demo and recipe serve Redis on a Unix socket. The move is refused, so the drain
restarts the service with empty memory and exits with 0. A drain that fails and leaves the cache running would pass too.

Cause (proven by CRIU's message, "External socket is used"): crates/host/checkpoint/src/sockets.rs:42-57 knows only TCP
connections, so a Unix connection is neither kept nor closed before the dump (criu.rs:98). crates/fatewire/src/apply/drain.rs:50-63
then takes any refusal, even one that would pass a moment later, as a reason to start afresh.
"""
# id: use-1 at 27a980e6
# expected to fail: A drain empties a movable Redis, and exits with 0.
# loss: lost data

import socket

from file_rack import FileRack
from harness import CONTROL, main, need, sh, until
from moves.servers import use_criu


def test():
    use_criu()
    with FileRack() as rack:
        rack.spec("[class.warm]\nrestart = true\nmovable = true\n")
        path = rack.path("cache.sock")
        rack.write(f"""[service.cache]
            command = ["redis-server", "--port", "0", "--unixsocket", "{path}", "--save", ""]
            local = "32MiB"
            fate = "warm"
            ready = ["redis-cli", "-e", "-s", "{path}", "dbsize"]
            """)
        rack("apply", rack.file)
        client = socket.socket(socket.AF_UNIX)
        client.connect(path)
        client.sendall(b"set greeting hello\r\n")
        need(client.recv(99) == b"+OK\r\n", "the write")
        if CONTROL:
            client.close()
        drain = rack.show("drain", rack.running()["cache"]["processor"])
        ask = lambda *words: sh("redis-cli", "-s", path, *words, check=False).stdout.strip()
        until("Redis to answer", lambda: ask("ping") == "PONG")
        found = ask("get", "greeting")
        return found != "hello", f"the drain gave {drain.returncode}, and the cache then holds {found!r}"


main(test)
