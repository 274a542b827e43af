#!/usr/bin/env python3
# id: again-2
# variants: COMMAND=down
"""A job that saves at SIGTERM is suspended with Ctrl-Z. `stop` and `down` wait out their whole timeout, and kill it.

The manual says that it gets SIGTERM, but nothing wakes `run` to send that. CONTROL=1 leaves the job running.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main

PROGRAM = "trap 'echo state > saved; exit' TERM; echo; while :; do sleep 0.05; done"


def test():
    with PagingRack() as rack:
        command = [FATEWIRE, "run", "--local", "64MiB", "--name", "job", "--", "sh", "-c", PROGRAM]
        job = subprocess.Popen(command, env=rack.env, cwd=rack.root, stdout=subprocess.PIPE, process_group=0)
        rack.started.append(job)
        if not job.stdout.readline():
            raise SetUpFailed("the program did not start")
        if not CONTROL:
            os.killpg(job.pid, signal.SIGTSTP)
            deadline = time.monotonic() + 10
            while not os.waitpid(job.pid, os.WUNTRACED | os.WNOHANG)[0] and time.monotonic() < deadline:
                time.sleep(0.02)
        ending = ["down"] if os.environ.get("COMMAND") == "down" else ["stop", "job"]
        done = rack.fw(*ending, "--timeout", "10s", check=False)
        is_saved = os.path.exists(os.path.join(rack.root, "saved"))
        return not is_saved, f"`{ending[0]}` gave {done.returncode} ({done.stderr.strip()}); saved: {is_saved}"


main(test)
