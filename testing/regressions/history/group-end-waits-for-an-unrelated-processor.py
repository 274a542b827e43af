#!/usr/bin/python3
# id: leases-5
"""After a host is lost with the active switch and a patient processor, no program in any group can end.

r0-proc0 runs one task of a class with a `silence` of 60 s. It and the active switch are killed together. A job on
r0-proc1, whose only group mate is on r0-proc1 too, then exits with 0. Its `run` hangs until that silence is over.
CONTROL=1 kills only the processor.
"""

import os
import signal
import time

from harness import CONTROL, FATEWIRE, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[class.patient]\nsilence = "60s"\nlast_copy_grace = "60s"\n')
        run = ["run", "--local", "16MiB"]
        rack(*run, "--detach", "--name", "other", "--fate", "patient", "--on", "r0-proc0", "--", "sleep", 300)
        run += ["--group", "g", "--on", "r0-proc1"]
        rack(*run, "--detach", "--name", "mate", "--", "sleep", 300)
        time.sleep(1)
        processor, switch = rack.part("r0-proc0")["pid"], rack.part("active")["pid"]
        os.kill(processor, signal.SIGKILL)
        time.sleep(0.1)
        if not CONTROL:
            os.kill(switch, signal.SIGKILL)
        time.sleep(2)
        began, output = time.monotonic(), rack.root / "output"
        with output.open("w") as file:
            job = rack.launch(FATEWIRE, *run, "--name", "job", "--", "echo", "ran", stdout=file, stderr=file)
        while job.poll() is None and time.monotonic() - began < float(os.environ.get("WAIT", "20")):
            time.sleep(0.1)
        took, said = time.monotonic() - began, output.read_text()
        return took > 10 and "ran" in said, f"after {took:.1f} s, run's status is {job.poll()}, and it said {said!r}"


main(scene)
