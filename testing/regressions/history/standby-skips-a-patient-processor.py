#!/usr/bin/python3
# id: leases-3
"""A task dies that a takeover would have saved, because the standby does not ping a processor with rare heartbeats.

A blade pauses for 0.4 s, so the standby pings the processors, and then hangs up on them. Two seconds later the active
switch is cut off from a blade. The standby's next ping of r0-proc0 is not due for a heartbeat (10 s), so it reports
that processor as unheard, and seems to be the worse switch. CONTROL=1 leaves out the pause.
"""

import os
import signal
import time

from harness import CONTROL, main
from harness.disks import connect
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 2, "--memory", 3, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[class.patient]\nheartbeat = "10s"\nsilence = "30s"\nlast_copy_grace = "30s"\n')
        rack("region", "create", "p", "--size", "1MiB", "--on", "r0-mem1,r0-mem2")
        rack("region", "create", "u", "--size", "1MiB", "--fate", "unmirrored", "--on", "r0-mem0")
        for name in "ab":
            rack.export("p", "--name", name, "--fate", "patient", "--on", "r0-proc0", "--socket", rack.root / name)
        client = connect(rack.export("u", "--name", "victim", "--on", "r0-proc1", "--socket", rack.root / "v")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(11)
        if not CONTROL:
            blade = rack.part("r0-disk0")["pid"]
            os.kill(blade, signal.SIGSTOP), time.sleep(0.4), os.kill(blade, signal.SIGCONT)
        time.sleep(2)
        player = rack.inject(f"0s cut {rack.part('active')['name']} and r0-mem0 for 4s\n")
        player.stdout.read()
        deaths = told(rack, "declared")
        state = rack.region("u")["state"]
        return state == "lost", f"declared: {deaths}; the region is {state}"


main(scene)
