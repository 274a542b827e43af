"""A service sends a request, shuts down its side, and has read 100 bytes of an answer of 20,000 when it moves within one host.
The whole answer and its end had arrived. The next read gives a clean end of file, so the service takes 100 bytes for all of it.

Promise (docs/moving.md): TCP connections are "kept between two processor blades of one host".
Cause (read): crates/host/checkpoint/src/sockets.rs:48 takes a socket for a connection only if `getpeername` succeeds. That fails once both sides
have shut down, though data still waits. So the socket is not left in the locker, and CRIU's `--tcp-close` puts an empty, shut one in its place.
CONTROL=1 does not move.
"""
# id: report-2 at 27a980e6
# expected to fail: The service reads 100 of 20,000 bytes that had arrived, and then a clean end of file.
# loss: lost data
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
