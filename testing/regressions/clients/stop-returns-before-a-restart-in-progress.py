#!/usr/bin/python3
# id: access-20
"""`stop` of a service that is just restarting returns before that start has ended: its task appears afterwards, and holds the name.

Each round crashes the service, calls `stop` about 100 ms later, and detaches it again at once. CONTROL=1 leaves the crash out."""

import os
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up(processors=1)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    end, rounds, refused, ran, stayed = time.time() + 20, 0, 0, 0, 0
    while time.time() < end:
        rounds += 1
        size = lambda rounds=rounds: os.path.getsize(f"starts{rounds - 1}") if rounds > 1 else 0
        before = size()
        if rack.fw(
            "run",
            "--detach",
            "--local",
            "16MiB",
            "--fate",
            "service",
            "--name",
            "web",
            "--",
            "sh",
            "-c",
            f"echo >> starts{rounds}; exec sleep 1000",
            check=False,
        ).returncode:
            os.mknod(f"starts{rounds}")
            time.sleep(0.3)
            refused, ran, stayed = (
                refused + 1,
                ran + (size() > before),
                stayed + (rack.task("web")["state"] == "running"),
            )
        else:
            pid = until(
                "the program", lambda rounds=rounds: os.path.exists(f"starts{rounds}") and rack.task("web")["pid"], 5
            )
            CONTROL or os.kill(pid, 9)
            time.sleep(0.09 + random.random() * 0.04)
        # On a busy machine `stop` may still find the task that crashed, and then rightly reports that.
        stopped = rack.fw("stop", "web", check=False)
        if stopped.returncode and "killed by signal 9" not in stopped.stderr:
            raise SetUpFailed(stopped.stderr)
    return (
        refused > 0,
        f"in {refused} of {rounds} rounds the name was taken after `stop`; the program ran in {ran}, and stayed in {stayed}",
    )


main_with_rack(body)
