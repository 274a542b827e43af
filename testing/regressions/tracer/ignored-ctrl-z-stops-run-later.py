#!/usr/bin/env python3
# id: record-6
"""A program ignores a SIGTSTP to its job. Later the program alone gets SIGSTOP and SIGCONT, and never runs again, because
`run` has stopped itself.

CONTROL=1 leaves the SIGTSTP out."""

import os
import signal
import sys
import time

from harness import CONTROL, PagingRack, finish, main, pause

PROGRAM = """
import os, signal
signal.signal(signal.SIGTSTP, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(os.getpid(), flush=True)
signal.sigwait([signal.SIGUSR1])
"""
GROUP = "import os, sys; os.setpgid(0, 0); os.execvp(sys.argv[1], sys.argv[1:])"


def test():
    with PagingRack() as rack:
        rack.wrapper = [sys.executable, "-c", GROUP]
        run = rack.run("64MiB", sys.executable, "-c", PROGRAM)
        program = int(run.stdout.readline())
        if not CONTROL:
            os.killpg(run.pid, signal.SIGTSTP)
        time.sleep(1)
        pause([program], 0.5)
        os.kill(program, signal.SIGUSR1)
        status, _ = finish(run, 10)
        return status is None, "the program stayed stopped after SIGCONT" if status is None else "the program went on"


main(test)
