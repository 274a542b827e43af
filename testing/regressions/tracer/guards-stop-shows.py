#!/usr/bin/env python3
# id: resume-4
"""A debugger holds `run` while both switches pause for a second, so the guard stops two programs. Then all is well again.

The program that may queue no signals (`ulimit -i 0`) stays stopped for ever, since its SIGSTOP names no sender.
The other has blocked a pending SIGCONT, and loses it. CONTROL=1 does not pause the switches.
"""

import ctypes
import os
import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main, pause

SEIZE, INTERRUPT, DETACH, ALL_CHILDREN = 0x4206, 0x4207, 17, 0x40000000
WAIT = "print('ready', flush=True)\nwhile not os.path.exists('go'): time.sleep(0.05)\n"
PROGRAMS = {
    "limited": f"resource.setrlimit(resource.RLIMIT_SIGPENDING, (0, 0))\n{WAIT}",
    "pending": "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])\nos.kill(os.getpid(), signal.SIGCONT)\n"
    f"{WAIT}assert signal.sigpending(), 'SIGCONT was lost'",
}


def test():
    ptrace = ctypes.CDLL(None).ptrace
    with PagingRack() as rack:
        head = "import os, resource, signal, time\n"
        runs = {name: rack.run("64MiB", sys.executable, "-c", head + text) for name, text in PROGRAMS.items()}
        switches = [pid for role, pid in rack.parts().values() if role in ("active", "standby")]
        for run in runs.values():
            while run.stdout.readline() not in ("ready\n", ""):
                pass
            if ptrace(SEIZE, run.pid, None, None) or ptrace(INTERRUPT, run.pid, None, None):
                raise SetUpFailed("cannot attach to run")
            os.waitpid(run.pid, ALL_CHILDREN)
        pause([] if CONTROL else switches, 1)
        for run in runs.values():
            ptrace(DETACH, run.pid, None, None)
        open(os.path.join(rack.root, "go"), "w").close()
        ends = {name: finish(run, 10) for name, run in runs.items()}
        if any(status in (123, 125) for status, _ in ends.values()):
            raise SetUpFailed(str(ends))
        return any(status != 0 for status, _ in ends.values()), f"status (None for a hang) and output: {ends}"


main(test)
