#!/usr/bin/env python3
# id: fate-8
"""A job's crash or error is not reported while one of its children lives, and `stop` then turns it into a clean end.

The first process starts a helper in the background, as a compiler cache or a worker pool does, writes half of its output,
and dies. Nothing is tainted for as long as the helper lives. The operator then stops the task, seconds after the death,
and the death counts as an answer to the stop. The half-written output stays healthy for good.

HOW=crash  SIGSEGV, under fails_on = "crash"
HOW=error  exit 2, under fails_on = "error"
With CONTROL=1 there is no helper.
"""

import os
import subprocess
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, alive, until


def once(rack, how):
    out = "out-" + how
    rack.fw("region", "create", out, "--size", "1MiB", "--fate", "tainted")
    script = f"ulimit -c 0; {'' if CONTROL else 'sleep 600 >/dev/null 2>&1 &'} echo first half > {out}; echo $$; " + (
        "kill -SEGV $$" if how == "crash" else "exit 2"
    )
    job = rack.spawn(
        "run",
        "--local",
        "16MiB",
        "--name",
        how,
        "--fate",
        "mirrored" if how == "crash" else "tainted",
        "--map",
        f"{out}:{out}",
        "--",
        "sh",
        "-c",
        script,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    first = int(job.stdout.readline())
    until("the first process's death", lambda: not alive(first))
    time.sleep(3)
    before = rack.region(out)["state"]
    stop = rack.fw("stop", how, check=False)
    job.wait(20)
    time.sleep(0.3)
    task, state = rack.task(how), rack.region(out)["state"]
    print(
        f"{how}: 3 s after the death the output is {before}; `stop` gave {stop.returncode} {(stop.stdout + stop.stderr).strip()!r}; "
        f"the task is {task['state']} with status {task['exit_status']}; the output is {state}"
    )
    return state != "tainted"


def test():
    with FateRack() as rack:
        bad = [how for how in ([os.environ["HOW"]] if "HOW" in os.environ else ["crash", "error"]) if once(rack, how)]
    return bool(bad), f"half-written output stayed healthy for good after: {bad}"


main(test)
