"""A service holds a System V semaphore with `SEM_UNDO`. `move` must be refused for that, and it must still hold it.
One that another program took earlier must not stop the move."""
# one way: a movable service is always traced

import ctypes
import struct
import time

from harness import CONTROL, Rack, expect, main, on_exit, own_network, until
from moves.servers import CLASS, use_criu

IPC_RMID, GETVAL, SEM_UNDO = 0, 12, 0x1000
TAKE = struct.pack("Hhh", 1, 1, SEM_UNDO)
PROGRAM = "import ctypes, signal; ctypes.CDLL(None).semop({}, {!r}, 1); print('ready'); signal.pause()"


def test():
    libc = ctypes.CDLL(None)
    own, others = sets = [libc.semget(0, 2, 0o600) for _ in range(2)]
    on_exit(lambda: [libc.semctl(it, 0, IPC_RMID) for it in sets])
    libc.semop(others, TAKE, 1)
    time.sleep(3)  # The kernel dates that use to the second.
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)

        def start(name, semaphore):
            program = "/usr/bin/python3", "-uc", PROGRAM.format(semaphore, TAKE)
            rack("run", "--detach", "--name", name, "--fate", "svc", "--local", "16MiB", "--", *program, cwd=rack.root)
            until("its first line", lambda: "ready" in rack("logs", name))

        start("bystander", -1)
        expect("the move of a service that has none", rack.attempt("move", "bystander").stderr, "")
        start("holder", own)
        libc.semop(own, struct.pack("HhhHhh", 1, 1, 0, 1, -1, 0), 2)  # The holder is no longer its last user.
        said = "" if CONTROL else rack.attempt("move", "holder").stderr
        is_refused = CONTROL or "runs on, because it may hold a System V semaphore" in said
        return not is_refused or libc.semctl(own, 1, GETVAL) != 1, f"`move` said {said!r}"


use_criu()
own_network()
main(test)
