#!/usr/bin/python3
# id: core-12
"""A `run --detach` that was refused for want of a majority starts its program when the partition heals, so a job that the user repeats runs twice.

The processor blade is cut off from the replicas for 10 s. The majority is never lost. CONTROL=1 leaves out the refused command.
"""

import time

from harness import CONTROL, SetUpFailed, main
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        ledger = rack.root / "ledger"
        job = lambda word: ("run", "--detach", "--local", "64MiB", "--", "sh", "-c", f"echo {word} >> {ledger}")
        player = rack.inject("0s cut r0-proc0 and ctl0,ctl1,ctl2 for 10s\n")
        time.sleep(0.3)
        refused = None if CONTROL else rack.attempt(*job("refused"))
        if refused and refused.returncode == 0:
            raise SetUpFailed("the first job was not refused")
        player.stdout.read(), time.sleep(1)
        rack(*job("repeated")), time.sleep(2)
        ran = ledger.read_text().split()
        return "refused" in ran, f"{refused and refused.stderr.strip()}; these ran: {ran}"


main(scene)
