#!/usr/bin/env python3
# variants: CAUSE=ctrl-z
"""The program alone gets SIGSTOP and SIGCONT, but `run` has stopped itself as if the whole job had been stopped.

That is because `run` was absent for a moment. With CAUSE=ctrl-z it is because the job got a SIGTSTP, which the program ignores.
CONTROL=1 leaves out the cause."""

import os
import signal
import sys
import time

from harness import CONTROL, PagingRack, finish, main

PROGRAM = """
import os, signal
signal.signal(signal.SIGTSTP, signal.SIG_IGN)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(os.getpid(), flush=True)
signal.sigwait([signal.SIGUSR1])
"""
GROUP = "import os, sys; os.setpgid(0, 0); os.execvp(sys.argv[1], sys.argv[1:])"
CAUSE = None if CONTROL else os.environ.get("CAUSE", "absence")


def test():
    with PagingRack() as rack:
        rack.wrapper = [sys.executable, "-c", GROUP]
        run = rack.run("64MiB", sys.executable, "-c", PROGRAM)
        program = int(run.stdout.readline())
        if CAUSE == "absence":
            # Its timer continues it.
            run.send_signal(signal.SIGSTOP)
        os.kill(program, signal.SIGSTOP)
        time.sleep(1)
        if CAUSE == "ctrl-z":
            os.killpg(run.pid, signal.SIGTSTP)
        time.sleep(1)
        os.kill(program, signal.SIGCONT)
        os.kill(program, signal.SIGUSR1)
        status, _ = finish(run, 10)
        return status != 0, "`run` stayed stopped" if status is None else f"the program ended with {status}"


main(test)
