#!/usr/bin/env python3
# id: tracer-17
"""Plays an interactive shell. Ctrl-C does not end `run -- timeout 8 sleep 8`, since `timeout` makes its own process
group. A program that suspends itself, as those in raw mode do on Ctrl-Z, does not give the shell its prompt back.
SCENE=suspend is trace-8, and SCENE=setsid is trace-9. With CONTROL=1 the program is plain `sleep`, which is sent Ctrl-C and Ctrl-Z."""

import os
import pty
import signal
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main


def job(rack, command, key):
    """Starts a foreground job on a new terminal, and types `key`. Returns whether the job ends or stops within 3 s."""
    shell, terminal = pty.fork()
    if shell == 0:
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)
        child = os.fork()
        if child == 0:
            os.setpgid(0, 0), os.tcsetpgrp(0, os.getpid())
            for number in (signal.SIGTTOU, signal.SIGINT, signal.SIGTSTP, signal.SIGQUIT):
                signal.signal(number, signal.SIG_DFL)
            os.execvpe(command[0], command, rack.env)
        time.sleep(5)
        pid, status = os.waitpid(child, os.WNOHANG | os.WUNTRACED)
        if not pid or os.WIFSTOPPED(status):
            os.killpg(child, signal.SIGKILL)
        os._exit(0 if pid else 1)
    time.sleep(2)
    os.write(terminal, key)
    is_back = os.waitpid(shell, 0)[1] == 0
    os.close(terminal)
    print(
        " ".join(command[-4:]),
        key,
        "natively:" if command[0] != FATEWIRE else "under run:",
        "prompt" if is_back else "no prompt",
        flush=True,
    )
    return is_back


def test():
    cases = [(["timeout", "8", "sleep", "8"], b"\x03"), (["sh", "-c", "kill -TSTP $$; exit"], b"")]
    cases = {
        "suspend": [(["bash", "--norc", "-i"], b"suspend\n")],
        "setsid": [(["setsid", "-w", "sleep", "8"], b"\x1a")],
    }.get(os.environ.get("SCENE"), cases)
    if CONTROL:
        cases = [(["sleep", "8"], b"\x03"), (["sleep", "8"], b"\x1a")]
    with PagingRack() as rack:
        if not all(job(rack, *case) for case in cases):
            raise SetUpFailed("it is wrong natively")
        stuck = sum(not job(rack, [FATEWIRE, "run", "--local", "64MiB", "--", *command], key) for command, key in cases)
        return stuck > 0, f"{stuck} of {len(cases)} jobs kept the terminal"


main(test)
