#!/usr/bin/env python3
# id: rerun-4
"""An interactive dash under `run` suspends itself. After `fg` it stops at its next read of the terminal, while `run` goes
on, so neither shell takes a command. Bash takes the terminal back by itself. With CONTROL=1 dash does not suspend itself."""

import contextlib
import os
import pty
import select
import signal
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main


def answers(rack, prefix):
    shell, terminal = pty.fork()
    if shell == 0:
        os.execvpe("bash", ["bash", "--norc", "--noediting", "-i"], dict(rack.env, PS1="outer> ", HISTFILE=""))

    def ask(line, answer):
        os.write(terminal, line.encode())
        seen, deadline = b"", time.monotonic() + 10
        while answer.encode() not in seen and select.select([terminal], [], [], max(0, deadline - time.monotonic()))[0]:
            seen += os.read(terminal, 4096)
        return answer.encode() in seen

    steps = [("", "outer> "), (f"WHO=inner PS1=inn''er'> ' {prefix} dash -i\n", "inner> ")]
    suspension = [] if CONTROL else [("kill -STOP $$\n", "outer> "), ("fg\n", "inner> ")]
    try:
        if not all(ask(*step) for step in steps):
            raise SetUpFailed("a prompt did not come")
        return all(ask(*step) for step in suspension) and ask("echo is-$WHO\n", "is-inner")
    finally:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(int(pid)) == shell:
                    os.kill(int(pid), signal.SIGKILL)
        os.waitpid(shell, 0), os.close(terminal)


def test():
    with PagingRack() as rack:
        if not answers(rack, ""):
            raise SetUpFailed("it is wrong natively")
        is_stuck = not answers(rack, f"{FATEWIRE} run --local 64MiB --")
    return is_stuck, "the shell " + ("took no command" if is_stuck else "went on")


main(test)
