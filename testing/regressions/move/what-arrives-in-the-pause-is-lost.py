"""A service reads a Unix datagram socket, as a syslog does, and moves within one host. Each message whose `send` succeeded must arrive.

MODE=signal sends it queued signals instead. CONTROL=1 leaves it where it is."""
# id: move-16 at 27a980e6
# variants: MODE=signal
# one way: a movable service is always traced

import contextlib
import os
import signal
import socket
import threading
import time

from harness import CONTROL, MODE, Rack, has_exited, main, own_network, until
from moves.servers import CLASS, use_criu

READER = "import socket; it = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); it.bind('socket'); print('ready')\nwhile it.recv(9): print('got')"
WAITER = "import signal as s; s.pthread_sigmask(s.SIG_BLOCK, [s.SIGRTMIN]); print('ready')\nwhile s.sigwait([s.SIGRTMIN]): print('got')"


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        program = "/usr/bin/python3", "-uc", WAITER if MODE else READER
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "24MiB", "--", *program, cwd=rack.root)
        until("its start", lambda: "ready" in rack("logs", "it"))
        sent, sender = [], socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)

        def send(pid, is_done):
            while not is_done.wait(0.01):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGRTMIN) if MODE else sender.sendto(b"x", rack.path("socket"))
                    # What was sent as it died does not count.
                    time.sleep(0.005)
                    sent.extend([] if has_exited(pid) else [pid])
                if has_exited(pid):
                    return

        for _ in range(4):
            is_done = threading.Event()
            (thread := threading.Thread(target=send, args=(rack.task("it")["pid"], is_done))).start()
            time.sleep(0.5) if CONTROL else rack.attempt("move", "it")
            is_done.set(), thread.join()
        time.sleep(1)
        got = rack("logs", "it").count("got")
        return got < len(sent), f"{len(sent)} were accepted for a living process, and {got} arrived"


use_criu()
own_network()
main(test)
