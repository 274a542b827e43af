#!/usr/bin/env python3
"""Jobs whose children make memory calls all the time are suspended for longer than a thread may wait at a call's entry. Each
must go on afterwards."""

import signal
import time
from pathlib import Path

from harness import finish, main, read_proc
from regressions.gate.area import GateRack, wait_for


def test():
    with GateRack() as rack:
        program, runs = rack.build("busy.c"), []
        for _ in range(3):
            runs.append(rack.run("64MiB", "sh", "-c", f"{program} & wait $!"))
            runs[-1].stdout.readline()
            runs[-1].send_signal(signal.SIGTSTP)
            wait_for("the suspension", lambda: "State:\tT" in read_proc(runs[-1].pid, "status"))
        time.sleep(11.5)
        Path(rack.root, "go").touch()
        for run in runs:
            run.send_signal(signal.SIGCONT)
        ends = [finish(run, 60) for run in runs]
    return any(status != 0 for status, _ in ends), f"the jobs ended with {ends}"


main(test)
