#!/usr/bin/env python3
# id: resume-8
"""`run -- timeout ...` is a terminal's only command, as under `ssh -t`, and the user presses Ctrl-Z.

No shell could continue the job, so natively the kernel ignores the key. Under `run` the program stops for ever.
CONTROL=1 presses no key.
"""

import os
import pty
import select
import signal
import subprocess
import tempfile
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main

COMMAND = ["timeout", "600", "sh", "-c", "echo ready; until [ -e go ]; do sleep 0.05; done; echo finished"]


def shows(terminal, word, seconds):
    text, deadline = b"", time.monotonic() + seconds
    while word not in text and select.select([terminal], [], [], max(0, deadline - time.monotonic()))[0]:
        try:
            text += os.read(terminal, 4096)
        except OSError:
            break
    if word not in text:
        print("the terminal showed", text)
    return word in text


def finishes(rack, prefix):
    folder = tempfile.mkdtemp(dir=rack.root)
    pid, terminal = pty.fork()
    if not pid:
        os.chdir(folder)
        os.execvpe([*prefix, *COMMAND][0], [*prefix, *COMMAND], rack.env)
    try:
        if not shows(terminal, b"ready", 30):
            raise SetUpFailed("the program did not start")
        os.write(terminal, b"" if CONTROL else b"\x1a")
        time.sleep(1)
        open(os.path.join(folder, "go"), "w").close()
        if shows(terminal, b"finished", 10):
            return True
        subprocess.run(["ps", "-Ls", str(pid), "-o", "tid,ppid,pgid,stat,wchan:24,pending,comm"], check=False)
        print(rack.fw("events", check=False).stdout)
        return False
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        os.close(terminal)


def test():
    with PagingRack() as rack:
        if not finishes(rack, []):
            raise SetUpFailed("the program did not finish natively")
        has_finished = finishes(rack, [FATEWIRE, "run", "--local", "64MiB", "--"])
        return not has_finished, "the program finished" if has_finished else "the program stayed stopped"


main(test)
