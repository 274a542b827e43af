"""Each program has something that cannot move. `move` must name that, and the same process must go on with its memory.

CRIU itself refuses the netlink socket with unread answers, so that program is parked and taken back. Each MODE has a third of them.
CONTROL=1 gives them nothing of the kind."""
# variants: MODE=kernel MODE=host
# one way: a movable service is always traced

import socket

from harness import CONTROL, MODE, Rack, eventually, main, own_network
from moves.servers import CLASS, use_criu

OBSTACLES = {
    "paged shared memory": "kept = mmap.mmap(-1, 48 << 20); kept.write(b's' * len(kept))",
    "deleted": "kept = tempfile.TemporaryFile()",
    "/dev/ptmx": "kept = os.openpty()",
    "CRIU failed": "kept = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW); kept.send(struct.pack('IHH12x', 20, 18, 0x301))",
    "first thread": "threading.Thread(target=work).start(); ctypes.CDLL(None).syscall(60, 0)",
    "SIGCONT": "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT]); os.kill(os.getpid(), signal.SIGCONT)",
    "an io_uring": "kept = ctypes.CDLL(None).syscall(425, 4, ctypes.create_string_buffer(120))",
    "a lock on": "kept = open('lock', 'w'); fcntl.flock(kept, fcntl.LOCK_EX)",
    "inotify": "ctypes.CDLL(None).inotify_init()",
    "mounted a file system": "os.mkdir('own'); ctypes.CDLL(None).mount(b'own', b'own', b'tmpfs', 0, None)",
    "a namespace": "ctypes.CDLL(None).unshare(0x04000000)",
    "a descriptor that it has closed": "kept = select.epoll(); ends = os.pipe(); kept.register(ends[0]); os.dup(ends[0]); os.close(ends[0])",
    "not of one of its own processes": "kept = open(f'/proc/{os.getppid()}/stat')",
    "no longer there": "gone = os.dup2(0, 99); kept = open('/proc/self/fdinfo/99'); os.close(gone)",
}
# This one must move, though its listener could not be bound again.
HELD_PORT = "kept = socket.socket(); kept.bind(('', 7100)); kept.listen(); peer = socket.create_connection(('127.0.0.1', 7100)); kept.accept()[0].close(); peer.close()"
PROGRAM = """import ctypes, fcntl, itertools, mmap, os, select, signal, socket, struct, tempfile, threading, time
heap = bytearray(os.urandom(1 << 20) * 40)
def work():
    for count in itertools.count():
        print(count, heap.count(heap[:4096]))
        time.sleep(0.1)
{}
work()
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        wrong = []

        def lines():
            return rack("logs", "stuck").split()[1::2]

        for cause, obstacle in list(OBSTACLES.items())[[None, "kernel", "host"].index(MODE) :: 3]:
            program = ["/usr/bin/python3", "-uc", PROGRAM.format("" if CONTROL else obstacle)]
            rack("run", "--detach", "--name", "stuck", "--fate", "svc", "--local", "32MiB", "--", *program, cwd=rack.root)
            eventually("its first line", lambda: len(lines()) > 0)
            pid, moved = rack.task("stuck")["pid"], rack.fw("move", "stuck", check=False)
            count = len(lines())
            eventually("two more lines", lambda count=count: len(lines()) > count + 1)
            outcome = moved.returncode, cause in moved.stderr, rack.task("stuck")["pid"] == pid, set(lines())
            if outcome != ((0, False, False, {"40"}) if CONTROL else (1, True, True, {"40"})):
                wrong.append(f"{cause}: {outcome} {moved.stderr}")
            rack("stop", "stuck")
        if not MODE:
            program = ["/usr/bin/python3", "-uc", PROGRAM.format(HELD_PORT)]
            rack("run", "--detach", "--name", "stuck", "--fate", "svc", "--local", "32MiB", "--", *program, cwd=rack.root)
            eventually("its first line", lambda: len(lines()) > 0)
            moved, count = rack.fw("move", "stuck", check=False), len(lines())
            eventually("two more lines", lambda: len(lines()) > count + 1)
            socket.create_connection(("127.0.0.1", 7100)).close()
            if moved.returncode or set(lines()) != {"40"} or rack("logs", "stuck").split()[::2].count("0") != 1:
                wrong.append(f"a listener whose port a closed connection holds: {moved.stderr}")
            rack("stop", "stuck")
        rack("run", "--detach", "--name", "humble", "--fate", "svc", "--local", "32MiB", "--user", "nobody", "--", "sleep", 1000, cwd="/")
        if "does not run as root" not in (said := rack.fw("move", "humble", check=False).stderr):
            wrong.append(f"another user: {said}")
        return wrong, f"wrong outcomes: {wrong}"


use_criu()
own_network()
main(test)
