# both ways: the guard stops traced and untraced threads differently
"""A program ignores its class's SIGTERM, which comes when its processor blade is killed. A debugger holds `run` during the grace of 3 s.
The program must not run on after that. With CONTROL=1 nothing holds `run`."""

import os
import resource
import sys
import time

from harness import CONTROL, PagingRack, main, until
from harness.processes import hold

PROGRAM = """
import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: os.write(1, b"T"))
while True:
    os.write(1, b"."), time.sleep(0.05)
"""
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack, open(rack.path("beats"), "w") as output:
        rack.spec('version = 1\n[class.soft]\nsignal = "SIGTERM"\ngrace = "3s"\n')
        run = rack.run("256MiB", sys.executable, "-c", PROGRAM, options=["--fate", "soft"], stdout=output, stderr=None)
        until("the first heartbeat", lambda: os.path.getsize(output.name))
        rack.kill("r0-proc0")
        until("the SIGTERM", lambda: "T." in (rack.root / "beats").read_text())
        let_go = (lambda: None) if CONTROL else hold(run.pid)
        time.sleep(6)
        before = os.path.getsize(output.name)
        time.sleep(2)
        late = os.path.getsize(output.name) - before
        let_go()
        status = run.wait(30)
    return late or status != 123, f"{late} heartbeats came over 3 s after the grace, and `run` ended with {status}"


main(test)
