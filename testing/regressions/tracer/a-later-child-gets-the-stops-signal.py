#!/usr/bin/env python3
# id: resume-7
"""A program blocks SIGTERM while it works, and then saves through a shell command. `fatewire stop` comes during the work.

The command starts a second after the signal, and is killed by it all the same. Nothing is saved, and `stop` reports
a clean end. CONTROL=1 sends SIGTERM to the program with `kill`.
"""

import os
import signal
import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

PROGRAM = """
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print(os.getpid(), flush=True)
while not signal.sigpending():
    time.sleep(0.05)
time.sleep(1)
child = os.posix_spawnp("sh", ["sh", "-c", "echo state > saved"], os.environ, setsigmask=[])
print("the command's status:", os.waitpid(child, 0)[1])
"""


def test():
    with PagingRack() as rack:
        run = rack.run("64MiB", sys.executable, "-c", PROGRAM, options=["--name", "saver"])
        pid = run.stdout.readline().strip()
        if not pid.isdigit():
            raise SetUpFailed(pid)
        if CONTROL:
            os.kill(int(pid), signal.SIGTERM)
        else:
            print("stop exited with", rack.fw("stop", "saver", check=False).returncode)
        status, output = finish(run, 30)
        is_lost = not os.path.exists(os.path.join(rack.root, "saved"))
        return is_lost, f"status {status}; {output}; the file is {'missing' if is_lost else 'there'}"


main(test)
