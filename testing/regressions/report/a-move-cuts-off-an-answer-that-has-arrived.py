"""A service sends a request, shuts down its side, and has read 100 bytes of an answer of 20,000 when it moves within one host.
The whole answer and its end had arrived. The next read gives a clean end of file, so the service takes 100 bytes for all of it.

CONTROL=1 does not move."""
# id: report-2 at 27a980e6
# one way: a movable service is always traced

import socket
import threading

from moved import check, run


def serve(listener):
    with listener.accept()[0] as client:
        while client.recv(100):
            pass
        client.sendall(b"x" * 20000)


def test():
    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", 7100))], daemon=True).start()
    return check("answer")


run(test)
