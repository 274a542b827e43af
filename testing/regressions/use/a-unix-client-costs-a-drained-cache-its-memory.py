"""A drain keeps the memory of a movable Redis that has one idle client on its Unix socket. CONTROL=1 closes the client first."""
# id: use-1 at 27a980e6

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
