"""A service with sockets, timers and an epoll instance moves to another host and back. Each must be as it was, and its connections
must give errors. A member of a multicast group must be refused. CONTROL=1 moves nothing."""
# one way: a movable service is always traced

import os

from harness import CONTROL, expect, main, until
from moves.hosts import PROCESSORS, MovingRack
from moves.servers import CLASS
from probes import HEAD

PROGRAM = """
listener = socket.create_server(('', 7303), backlog=77); listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5000)
udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM); udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 50000); udp.bind(('', 7304))
unix = socket.socket(socket.AF_UNIX); unix.bind('own.sock'); os.chmod('own.sock', 0o640); unix.listen()
near = socket.socket(socket.AF_UNIX); near.connect('own.sock'); far = unix.accept()[0]; near.send(b'queued')
client, server = connection(); poller = select.epoll(); poller.register(listener, select.EPOLLIN); poller.register(server, select.EPOLLIN)
timer, due = libc.timerfd_create(time.CLOCK_BOOTTIME, 0), time.clock_gettime_ns(time.CLOCK_BOOTTIME) + 600 * 10**9
libc.timerfd_settime(timer, 1, struct.pack('4q', 0, 0, *divmod(due, 10**9)), None); signal.setitimer(signal.ITIMER_REAL, 600)
move()
left = ctypes.create_string_buffer(32); libc.timerfd_gettime(timer, left); seconds, nanos = struct.unpack('4q', left)[2:]
wanted = (due - time.clock_gettime_ns(time.CLOCK_BOOTTIME)) / 1e9
answer([abs(it - wanted) < 0.1 for it in (seconds + nanos / 1e9, signal.getitimer(signal.ITIMER_REAL)[0])], [True, True])
answer((listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT), udp.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)), (5000, 100000))
socket.socket(socket.AF_UNIX).connect('own.sock'); answer((is_readable(unix), os.stat('own.sock').st_mode & 0o777, far.recv(9)), (True, 0o640, b'queued'))
new = socket.create_connection(('127.0.0.1', 7303)); is_readable(listener); server.setblocking(False)
answer((len(poller.poll(0)), libc.read(server.fileno(), left, 1)), (int(sys.argv[2]), -1))
"""
MEMBER = "it = socket.socket(type=socket.SOCK_DGRAM); it.setsockopt(0, socket.IP_ADD_MEMBERSHIP, bytes([239, 1, 1, 1, 127, 0, 0, 1])); move()"


def test():
    with MovingRack() as rack:
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")
        for name, lines in ("it", PROGRAM), ("member", MEMBER):
            program = "/usr/bin/python3", "-uc", f"{HEAD}{lines}\nprint('end'); time.sleep(1000)", "go", 1 if CONTROL else 2
            options = "--name", name, "--fate", "svc", "--local", "24MiB", "--on", PROCESSORS[0]
            rack("run", "--detach", *options, "--", *program, cwd=rack.root, env={"PATH": os.environ["PATH"]})
            until("its start", lambda name=name: "ready" in rack("logs", name))
        if not CONTROL:
            rack("move", "it"), rack("move", "it")
            expect(said := rack.attempt("move", "member").stderr, "multicast" in said, True)
        (rack.root / "go").touch()
        log = until("its end", lambda: ("end" in (log := rack("logs", "it")).split() or "Error" in log) and log)
        return sorted(log.split()) != ["end", "ready", *["right"] * 4], f"its log is {log!r}"


main(test)
