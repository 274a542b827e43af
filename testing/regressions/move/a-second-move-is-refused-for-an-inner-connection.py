"""Two processes of a service talk over a Unix socket on its `--volume`. It must move each time, and keep their connections.

Promise: "Unix connections among the service's own processes are kept" (docs/moving.md).

The service is moved, connects to its own listener, and is moved again. CONTROL=1 leaves out the first move."""
# one way: a movable service is always traced

from harness import CONTROL, Rack, main, own_network, until
from moves.servers import CLASS, use_criu

PROGRAM = """import os, socket, time
def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.05)
listener = socket.socket(socket.AF_UNIX); listener.bind('data/socket'); listener.listen()
if os.fork() == 0:
    server = listener.accept()[0]
    while True:
        server.send(server.recv(9))
print('listening'); await_file('connect')
client = socket.socket(socket.AF_UNIX); client.connect('data/socket'); client.send(b'first'); print(client.recv(9))
await_file('ask')
client.send(b'second'); print(client.recv(9)); time.sleep(1000)
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "32MiB")
        options = "--name", "app", "--fate", "svc", "--local", "32MiB", "--volume", f"data:{rack.root}/data"
        rack("run", "--detach", *options, "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)
        until("the listener", lambda: "listening" in rack("logs", "app"), 60)
        if not CONTROL:
            until("the first move", lambda: rack.attempt("move", "app").returncode == 0, 90)
        (rack.root / "connect").touch()
        until("the connection", lambda: "first" in rack("logs", "app"), 60)
        # A loaded machine can cause other refusals, which pass.
        moved = until("a verdict", lambda: (it := rack.attempt("move", "app")).returncode == 0 or "CRIU" in it.stderr and it, 90)
        if moved is not True:
            return True, moved.stderr.strip()
        (rack.root / "ask").touch()
        log = until("an answer", lambda: ("second" in (log := rack("logs", "app")) or "Error" in log) and log, 60)
        return "Error" in log, f"its log is {log!r}"


use_criu()
own_network()
main(test)
