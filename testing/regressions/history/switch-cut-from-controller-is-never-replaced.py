#!/usr/bin/python3
# id: core-1
"""An active switch that is cut off from the controller replicas alone is never replaced, and the rack stays stuck.

`fatewire inject` cuts the active switch off from the three replicas. The standby, the replicas and every blade still hear each other. The standby goes on
granting the lease, so nothing asks for a takeover. A task that is admitted then gets no page, and after the crash of one memory blade a mirrored region takes no write.
Both fail with EIO after 30 s. CONTROL=1 also cuts the active switch off from the standby: the worse fault is got around at once.
"""

import os
import signal
import threading
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "old", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        rack("region", "create", "new", "--size", "1MiB", "--on", "r0-mem1,r0-mem2")
        old = connect(rack.export("old", "--name", "old", "--socket", rack.root / "a")[0])
        old.pwrite(b"a" * 4096, 0)
        victim, takeovers = rack.part("r0-mem0")["pid"], len(told(rack, "promoted"))
        rack.inject(f"0s cut active and ctl0,ctl1,ctl2{',standby' * CONTROL} for 50s\n")
        time.sleep(2)
        new = connect(rack.export("new", "--name", "new", "--socket", rack.root / "b")[0])
        headline = rack("status").splitlines()[0]
        results = {}
        reader = threading.Thread(target=lambda: results.update(new=timed(lambda: new.pread(4096, 0))))
        reader.start()
        os.kill(victim, signal.SIGKILL)
        time.sleep(0.1)
        results["old"] = timed(lambda: old.pwrite(b"b" * 4096, 0))
        reader.join()
        takeovers = len(told(rack, "promoted")) - takeovers
        return (
            any(error for _, error in results.values()),
            f"{takeovers} takeovers; the new task's read: {results['new']}; the mirrored write: {results['old']}; before the crash `status` said: {headline}",
        )


main(scene)
