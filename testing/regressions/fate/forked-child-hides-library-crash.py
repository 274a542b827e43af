#!/usr/bin/env python3
# id: fate-13
"""A library task whose process has died goes on `running`, and taints nothing, while a child that it forked lives.

The child never uses the task. It only has a copy of the socket. With CONTROL=1 the program does not fork.
"""

import os
import subprocess
import time

from harness import CONTROL, FATEWIRE, main
from regressions.fate.area import FateRack


def test():
    with FateRack() as rack:
        rack.fw("region", "create", "output", "--size", "1MiB", "--fate", "tainted")
        job = subprocess.Popen(
            [os.path.join(os.path.dirname(FATEWIRE), "library-task"), "plain" if CONTROL else "fork"],
            env=rack.env,
            stdout=subprocess.PIPE,
        )
        assert job.stdout.readline() == b"written\n"
        job.kill(), job.wait()
        time.sleep(5)
        task, state = rack.task("writer")["state"], rack.region("output")["state"]
        text = rack.fw(
            "run", "--local", "8MiB", "--map", "output:output", "--", "head", "-c4", "output", check=False
        ).stdout
    return (
        state != "tainted",
        f"5 s after its process was killed the task is {task}, and its output is {state} and reads {text!r}",
    )


main(test)
