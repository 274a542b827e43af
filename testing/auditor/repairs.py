"""A tainted region is untainted or reset while the active switch hears from the controller late, or not at all.

Once the command has succeeded, the region must serve the repaired contents, keep a new write, and keep that write's
edge, so that the writer's crash taints the region again.
"""

import itertools
import random
import signal
import subprocess
import time

from harness.driver import send, wait_for

from .history import stamp, value_of
from .nbd import Refused
from .rack import AuditRack
from .scorecard import Scorecard

REGION = "output"
FAULTS = [
    "delay ctl0,ctl1,ctl2 to active by 150ms for 2s",
    "delay ctl0,ctl1,ctl2 to active,standby by 400ms for 2s",
    "cut ctl0,ctl1,ctl2 to active for 1500ms",
    "cut ctl0,ctl1,ctl2 and active,standby for 1s",
    "pause active for 400ms",
]


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, plan = time.monotonic() + seconds, rack.folder / "faults.txt"
    rack.must("region", "create", REGION, "--size", "1MiB", "--fate", "tainted")
    writer, disk = rack.attach(REGION)
    disk.write(0, stamp(REGION, 0, 1))
    for value, fault in enumerate(itertools.cycle(FAULTS), 2):
        if time.monotonic() > deadline:
            break
        crashing, (writer, disk) = writer, rack.attach(REGION)
        send(rack.rows("tasks")[crashing]["pid"], signal.SIGKILL)
        is_tainted = wait_for(lambda: rack.rows("regions")[REGION]["state"] == "tainted", 20)
        score.check("7", is_tainted, f"{crashing} wrote after a repair and crashed, and nothing was tainted")
        verb = draw.choice(["untaint", "reset"])
        plan.write_text(f"0s {fault}\n")
        with subprocess.Popen([*rack.command, "inject", plan], stdout=subprocess.PIPE) as inject:
            assert inject.stdout
            inject.stdout.readline()
            # The manual says to repeat a repair that has failed.
            if rack.call("region", verb, REGION).returncode:
                rack.heal()
                rack.must("region", verb, REGION)
            try:
                seen = value_of(REGION, 0, disk.read(0))
                disk.write(0, stamp(REGION, 0, value))
            except Refused:
                raise RuntimeError(f"a request failed after {verb} had returned, under: {fault}") from None
            score.check("3", seen == (0 if verb == "reset" else value - 1), f"{seen} after {verb}, under: {fault}")
            score.check("interface", inject.wait(60) == 0, f"inject failed: {fault}")
        rack.heal()
        kept = value_of(REGION, 0, disk.read(0)) == value
        score.check("1", kept, f"{verb} erased a write that began after it, under: {fault}")
        score.seen[f"{verb} with a late switch"] += 1
