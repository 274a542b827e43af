"""A service has 150 MiB under a cap of 200. One of its memory blades pauses for under a second, as it begins to move.
It must stay within its cap, with its pager. CONTROL=1 pauses nothing."""
# one way: a movable service is always traced

import re
import signal
import threading

from harness import CONTROL, PIPED, Rack, finish, main, own_network, read_proc, tracer_of, until
from moves.servers import CLASS, use_criu

PROGRAM = "import os, signal; kept = [os.urandom(1 << 20) for _ in range(150)]; print('ready'); signal.pause()"


def mib(pids):
    return sum(int(it) for pid in pids for it in re.findall(r"RssAnon:\s+(\d+)", read_proc(pid, "status"))) >> 10


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1, "--links", "sockets") as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "cache", "--fate", "svc", "--local", "200MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)
        until("its first line", lambda: "ready" in rack("logs", "cache"))
        pids = [pid := rack.task("cache")["pid"], tracer_of(pid)]
        if not CONTROL:
            rack.signal(signal.SIGSTOP, "r0-mem0")
            threading.Timer(0.7, rack.signal, (signal.SIGCONT, "r0-mem0")).start()
        move, most = rack.launch(*rack.argv("move", "cache"), **PIPED), 0
        while move.poll() is None:
            most = max(most, mib(pids))
        return most > 202 or move.returncode, f"it had {most} MiB under a cap of 200, and `move` said {finish(move, 60)[1]!r}"


use_criu()
own_network()
main(test)
