#!/usr/bin/python3
# id: leases-1
# variants: MODE=blade MODE=rebuild
"""One part that can start no thread stops a region for good, although a healthy part could take its place.

Only that part is at its limit on processes. By default it is the active switch: a new region's writes time out, and
the healthy standby never takes over. With MODE=blade it is one of the region's two blades, which is never declared
dead. With MODE=rebuild it is the target of a rebuild, which never ends and never moves to the healthy spare.
CONTROL=1 sets no limit. Needs root.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import LimitedRack, told

MODE = os.environ.get("MODE", "switch")
UID = 40000 + os.getpid() % 20000
AS_USER = ["setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups"]


def scene():
    shape = "--processors", 1, "--memory", 4, "--storage", 1, "--pipelines", 1
    with LimitedRack(*shape, wrapper=AS_USER, owner=UID) as rack:
        time.sleep(1)
        if not CONTROL:
            pid = rack.part({"switch": "active", "blade": "r0-mem1", "rebuild": "r0-mem2"}[MODE])["pid"]
            subprocess.run([*AS_USER, "prlimit", f"--pid={pid}", "--nproc=1:"], check=True)
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "a")[0])
        wait, error = timed(lambda: client.pwrite(b"kept" * 1024, 0))
        if MODE == "rebuild":
            rack("drain", "r0-mem3")  # so that the rebuild picks r0-mem2
            os.kill(rack.part("r0-mem1")["pid"], signal.SIGKILL)
            time.sleep(1)
            rack("undrain", "r0-mem3")
        deadline = time.monotonic() + (0 if error else 35)
        while (state := rack.region("r")["state"]) != "healthy" and time.monotonic() < deadline:
            time.sleep(0.5)
        return bool(error) or state != "healthy", (
            f"the write took {wait:.1f} s ({error}); the region is {state}; declared: {told(rack, 'declared')}; "
            f"status says: {rack('status').splitlines()[0]}"
        )


main(scene)
