"""A service stores each upload once its sender has closed the connection, as `nc -l > file` does. It moves to another host in the middle of one.
Its next read gives a clean end of file, which the sender never sent, and it publishes half of the upload. A client that is in the middle
of a download gets a clean end of file too.

CONTROL=1 does not move."""
# id: report-3 at 27a980e6
# one way: a movable service is always traced

import os
import subprocess
import time

from harness import CONTROL, main, need, until
from moves.hosts import PROCESSORS, MovingRack
from moves.servers import CLASS

SERVICE = """
import socket, time
listener = socket.create_server(("", 7000))
print("ready")
upload, download = listener.accept()[0], listener.accept()[0]
download.sendall(b"d" * 50000)
stored = b""
try:
    while data := upload.recv(65536):
        stored += data
    print("published", len(stored))
    download.sendall(b"d" * 50000)
    download.close()
except OSError as error:
    print("noticed", error)
time.sleep(300)
"""
CLIENT = """
import socket, sys
upload, download = [socket.create_connection((sys.argv[1], 7000), 30) for _ in range(2)]
upload.sendall(b"u" * 50000)
got = len(download.recv(50000, socket.MSG_WAITALL))
print("half", flush=True)
sys.stdin.readline()
try:
    upload.sendall(b"u" * 50000)
    upload.close()
except OSError:
    pass
try:
    while data := download.recv(65536):
        got += len(data)
    print("complete", got)
except OSError as error:
    print("noticed", error)
"""


def test():
    with MovingRack() as rack:
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")
        options = "--name", "it", "--fate", "svc", "--local", "24MiB", "--on", PROCESSORS[0]
        rack("run", "--detach", *options, "--", "/usr/bin/python3", "-uc", SERVICE, cwd=rack.root, env={"PATH": os.environ["PATH"]})
        until("its start", lambda: "ready" in rack("logs", "it"))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        client = rack.launch(*rack["v"].prefix, "/usr/bin/python3", "-c", CLIENT, rack.address["p"], **pipes)
        need(client.stdout.readline() == "half\n", "the client's start")
        time.sleep(0.5)
        if not CONTROL:
            rack.attempt("move", "it", "--to", PROCESSORS[1])
        download = client.communicate("\n", timeout=40)[0].strip()
        upload = until("its verdict", lambda: [it for it in rack("logs", "it").splitlines() if it.startswith(("published", "noticed"))])[0]
        is_short = any(not it.startswith("noticed") and not it.endswith(" 100000") for it in (upload, download))
        return is_short, f"of 100000 bytes each way, the service said {upload!r}, and the client {download!r}"


main(test)
