"""Two batch jobs that each read 48 MiB at random share one busy core and a pool of 80 MiB. One waits for its turn and takes no faults,
but only until it is told to end."""

import os
import signal
import subprocess
import time

from harness import eventually, main
from holder import pooled_rack

HOT_SET = "../../../crates/fatewire/tests/tenants/hot_set.c"
NAMES = ("one", "two")


def waiting(rack, names):
    """Those that are out of turn, and take no fault."""
    before = [rack.task(name) for name in names]
    time.sleep(0.4)
    pairs = [(then, rack.task(then["name"])) for then in before]
    return [now["name"] for then, now in pairs if now["limited_by"] == "turn" and now["faults"] == then["faults"]]


def test():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with pooled_rack("--local-pool", "80MiB") as rack:
        program, runs, found = rack.build(HOT_SET), {}, []
        for name in NAMES:
            words = rack.argv("run", "--name", name, "--local", "8MiB..", "--", program, 48)
            runs[name] = rack.launch(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            runs[name].stdout.readline()
        for run in runs.values():
            print(48, file=run.stdin, flush=True)
        eventually("a job waits for its turn", lambda: found.extend(waiting(rack, NAMES)) or bool(found))
        # It handles the signal, and goes on until its input ends.
        runs[found[0]].send_signal(signal.SIGTERM)
        eventually("it pages again", lambda: waiting(rack, found), [])
        later = [name for _ in range(5) for name in waiting(rack, found)]
        outputs = [run.communicate()[0] for run in runs.values()]
        return bool(later) or outputs != ["right\n"] * 2, f"{later} waited again, and they said {outputs}"


main(test)
