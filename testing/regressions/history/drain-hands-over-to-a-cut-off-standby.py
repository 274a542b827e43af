#!/usr/bin/python3
# id: core-3
"""Draining the active switch hands the rack to a standby that cannot reach some parts. Tasks die, and mirrored data is lost.

The standby is cut off from a processor blade and from two of four memory blades. Nothing notices, and `status` says `healthy`. `fatewire drain` of the active switch succeeds, and
the new switch declares those parts dead, since a drained switch gives no second opinion. CONTROL=1 leaves the command out.
"""

import time

from harness import CONTROL, main
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 2, "--memory", 4, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        rack("region", "create", "other", "--size", "1MiB", "--on", "r0-mem2,r0-mem3")
        client = connect(rack.export("r", "--name", "user", "--on", "r0-proc0", "--socket", rack.root / "a")[0])
        client.pwrite(b"kept" * 1024, 0)
        rack.export("other", "--name", "bystander", "--on", "r0-proc1", "--socket", rack.root / "b")
        active = rack.part("active")
        rack.inject("0s cut standby and r0-proc1,r0-mem0,r0-mem1 for 45s\n")
        time.sleep(3)
        headline = rack("status").splitlines()[0]
        if CONTROL:
            done = rack.attempt("status")
        else:
            done = rack.attempt("drain", active["name"])
        deadline = time.monotonic() + 24
        while time.monotonic() < deadline and rack.region("r")["state"] != "lost":
            time.sleep(0.5)
        failed = sorted({task for e in rack.events() if e["event"] == "declared" for task in e["tasks"]})
        return (
            bool(failed),
            f"before, `status` said {headline!r}; the command gave {done.returncode} {done.stderr.strip()}; failed tasks {failed}; the mirrored region is {rack.region('r')['state']}",
        )


main(scene)
