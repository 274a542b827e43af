#!/usr/bin/python3
# id: core-9
"""While the rack's user is at its limit on processes for a moment, creating a region makes both of its blades exit, and older mirrored data is lost.

The rack runs as a user of its own with `ulimit -u` of 300. Other processes of that user fill the limit, as a `make -j` can. A blade starts a data lane's thread when a pipeline first dials it, and exits if it cannot.
CONTROL=1 starts no other processes. Needs root.
"""

import os
import subprocess
import time

from harness import CONTROL, main
from harness.disks import connect
from regressions.history.area import LimitedRack, told

UID = 40000 + os.getpid() % 20000
AS_USER = ["prlimit", "--nproc=300", "setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups"]
HOG = """
import os, sys, time
children, end = [], time.time() + 5
while time.time() < end:
    try:
        children.append(os.fork() or (time.sleep(max(0, end - time.time())), os._exit(0)))
    except OSError:
        os.write(1, b"\\n") if children and children[-1] else time.sleep(0.0005)
        children.append(0) if children and children[-1] else None
for child in filter(None, children):
    os.waitpid(child, 0)
"""


def scene():
    shape = "--processors", 1, "--memory", 4, "--storage", 1, "--pipelines", 2
    with LimitedRack(*shape, wrapper=AS_USER, owner=UID) as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        rack("region", "create", "q", "--size", "1MiB", "--on", "r0-mem2,r0-mem3")
        rack("region", "create", "p", "--size", "1MiB", "--on", "r0-mem2,r0-mem3")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "a")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(1)
        hog = None if CONTROL else rack.launch(*AS_USER, "/usr/bin/python3", "-c", HOG, stdout=subprocess.PIPE, cwd="/")
        hog and hog.stdout.readline()
        rack("region", "create", "new", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        hog.wait() if hog else time.sleep(4)
        last = (rack.root / "rack/logs/r0-mem0.log").read_text().splitlines()[-1]
        return (
            rack.region("r")["state"] == "lost",
            f"declared: {told(rack, 'declared')}; the old region is {rack.region('r')['state']}; r0-mem0's log ends: {last[:200]}",
        )


def attempts():
    """The first blade's exit can free a thread for the second, so it tries up to three racks."""
    for _ in range(1 if CONTROL else 3):
        broken, line = scene()
        if broken:
            break
    return broken, line


main(attempts)
