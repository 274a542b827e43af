#!/usr/bin/python3
# id: record-5
# variants: MODE=refused MODE=killed
"""A processor blade is paused under a class with a long `silence`. `run --detach` gives up on it, and starts the job through
another. When the first resumes, it starts the job again.

With MODE=refused there is no other blade, so the command fails, and the job runs later. With MODE=killed the blade
dies once it has passed the requests on to a paused controller. CONTROL=1 leaves the pause and the kill out."""

import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, main
from regressions.history.area import FaultyRack

JOBS = 8
MODE = os.environ.get("MODE")


def scene():
    processors = 1 if MODE == "refused" else 2
    with FaultyRack("--processors", processors, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('[class.mirrored]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
        starts, pid = rack.root / "starts", rack.part("r0-proc0")["pid"]
        starts.touch()
        detach = FATEWIRE, "run", "--detach", "--local", "16MiB", "--on", f"r0-proc{processors - 1}", "--", "sh", "-c"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        paused = [rack.part(f"ctl{n}")["pid"] for n in range(3)] if MODE == "killed" else [pid]
        try:
            for each in [] if CONTROL else paused:
                os.kill(each, signal.SIGSTOP)
            commands = [rack.launch(*detach, f"echo {job} >> {starts}", **quiet) for job in range(JOBS)]
            if MODE == "killed" and not CONTROL:
                time.sleep(0.3)
                os.kill(pid, signal.SIGKILL)
            else:
                for command in commands:
                    command.wait(120)
        finally:
            for each in paused:
                os.kill(each, signal.SIGCONT)
        succeeded = sum(command.wait(120) == 0 for command in commands)
        time.sleep(3)
        ran = starts.read_text().split()
        # A command whose blade is killed cannot know whether its job started, and says so.
        most = len(set(ran)) if MODE == "killed" else succeeded
        return len(ran) > most, f"{succeeded} of {JOBS} commands succeeded, and their programs ran {len(ran)} times"


main(scene)
