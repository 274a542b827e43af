#!/usr/bin/python3
# id: copy-4
"""After a forced recovery, a region is served from a blade that was cut off, if its mirror has moved away and back.

Host c, with ctl2 and a memory blade, is cut off, and the region is written. Its other copy leaves its blade and returns.
Then host a is lost with the other two replicas' logs. The region is `healthy`, though its copies differ, and
the mirror's crash then brings the old pages back. CONTROL=1 moves nothing.
"""

import subprocess
import time

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
STALE, MIRROR = "c-r0-mem0", "b-r0-mem0"
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]',
    "b": "racks.0 = { switches = 2, processors = 1, memory = 3, storage = 1 }",
    "c": 'controllers = ["ctl2"]\nracks.0 = { memory = 1 }',
}


def test():
    with Hosts(SHARES) as hosts:
        a, b = hosts["a"], hosts["b"]
        until("the rack to serve", b.serving)
        until("the replicas", lambda: b.settled(3))
        region = lambda: b.status()["regions"][0]
        create = ("region", "create", "v", "--size", "8MiB", "--on", f"{STALE},{MIRROR}")
        until("both blades", lambda: b.attempt(*create).returncode == 0)
        handle = connect(b.export("v", "--name", "writer")[0])
        if not write(handle, OLD, seconds=30):
            raise SetUpFailed("the first write failed")
        until("ctl2 to catch up", lambda: len({it["applied"] for it in b.replicas().values()}) == 1)

        hosts.cut("c", "ab")
        if not all(write(handle, data, seconds=30) for data in (OLD[:4096], NEW)):
            raise SetUpFailed("a write during the cut failed")
        handle.shutdown()
        b("stop", "writer")
        until("the rebuild", lambda: len(region()["blades"]) == 2 and STALE not in region()["blades"])
        if not CONTROL:
            (spare,) = {"b-r0-mem1", "b-r0-mem2"} - set(region()["blades"])
            b("region", "move", "v", "--from", MIRROR, "--to", spare)
            time.sleep(3)  # The blade frees its copy.
            b("region", "move", "v", "--from", spare, "--to", MIRROR)

        hosts.cut_power("a")
        for name in "ctl0", "ctl1":
            a.log_file(name).unlink()
        a.force_when_asked()
        # A host without power does not send again what it had sent into the cut.
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        hosts.heal()
        hosts.up("a", "b", "c")
        b.accept_loss()
        until("the rack to serve", b.serving)
        handle = connect(b.export("v", "--name", "reader")[0])
        got = read(handle, len(NEW), seconds=8)
        if got == NEW:
            say("after:", region()["state"], region()["blades"], "scrub:", b.attempt("scrub"))
            # A read may go to either copy.
            b.kill(MIRROR)
            got = read(handle, len(NEW), seconds=8)
        if got is not None and got != NEW:
            return True, f"the region is {region()['state']}, and {got.count(OLD[:4096])} of 64 pages are old"
        return False, "the data came back" if got else "the read gave no data"


main(test)
