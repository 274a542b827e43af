#!/usr/bin/python3
# expected to fail: a paused processor blade carries out a detach whose caller has given up on it
# variants: MODE=refused
"""A processor blade is paused under a class with a long `silence`. `run --detach` gives up on it, and starts the job through
another. When the first resumes, it starts the job again.

With MODE=refused there is no other blade, so the command fails, and the job runs later. CONTROL=1 leaves the pause out."""

from corelib import *

JOBS = 8


def scene():
    processors = 1 if os.environ.get("MODE") == "refused" else 2
    with Rack("--processors", processors, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('[class.mirrored]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
        starts, pid = rack.root / "starts", rack.part("r0-proc0")["pid"]
        starts.touch()
        detach = BINARY, "run", "--detach", "--local", "16MiB", "--on", f"r0-proc{processors - 1}", "--", "sh", "-c"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        try:
            if not CONTROL:
                os.kill(pid, signal.SIGSTOP)
            commands = [rack.start(*detach, f"echo {job} >> {starts}", **quiet) for job in range(JOBS)]
            succeeded = sum(command.wait(120) == 0 for command in commands)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        ran = len(starts.read_text().split())
        return ran > succeeded, f"{succeeded} of {JOBS} commands succeeded, and their programs ran {ran} times"


main(scene)
