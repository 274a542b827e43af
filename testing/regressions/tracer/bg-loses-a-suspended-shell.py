#!/usr/bin/env python3
# id: client-3
"""An interactive dash under `run` suspends itself, and gets `bg`. It stops again at its read of the terminal, but `run` does
not. After `fg` neither shell takes a command. CONTROL=1 leaves out `bg`."""

import contextlib
import os
import pty
import select
import signal
import time

from harness import CONTROL, FATEWIRE, PagingRack, main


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
    steps += [("kill -STOP $$\n", "outer> ")] + ([] if CONTROL else [("bg\n", "inner> ")])
    try:
        for step in steps:
            ask(*step)
        time.sleep(1)
        return ask("fg\necho is-$WHO\n", "is-inner")
    finally:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(int(pid)) == shell:
                    os.kill(int(pid), signal.SIGKILL)
        os.waitpid(shell, 0), os.close(terminal)


def test():
    with PagingRack() as rack:
        if not answers(rack, ""):
            return False, "nothing was shown, since the scene went wrong natively"
        is_stuck = not answers(rack, f"{FATEWIRE} run --local 64MiB --")
    return is_stuck, "the shell " + ("took no command" if is_stuck else "went on")


main(test)
