#!/usr/bin/python3
# id: keep-1
# variants: MODE=running MODE=running,KIND=region
"""After a forced recovery, a volume goes back to the copy of a blade that was cut off, though its mirror is current.

Host c, with ctl2 and a storage blade, is cut off. The volume goes on without it, and is written and flushed. Then host a, with
the other two replicas, is lost with its disks, and the mirror's blade is restarted. The recovery goes on from ctl2.
With MODE=running the mirror is not restarted, and KIND=region then tries a region. CONTROL=1 restarts the cut-off blade too.
"""

import os
import subprocess

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
KIND = os.environ.get("KIND", "volume")
BLADE, SUFFIX = ("storage", "disk0") if KIND == "volume" else ("memory", "mem0")
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]',
    "b": "racks.0 = { switches = 2, processors = 1, memory = 1, storage = 1 }",
    "c": f'controllers = ["ctl2"]\nracks.0 = {{ {BLADE} = 1 }}',
}


def test():
    with Hosts(SHARES) as hosts:
        a, b, c = (hosts[name] for name in "abc")
        until("the rack to serve", b.serving)
        until("the replicas", lambda: b.settled(3))
        volume = lambda: next((it for it in b.status()[KIND + "s"]), {})
        until("both blades", lambda: b.attempt(KIND, "create", "v", "--size", "8MiB").returncode == 0)
        handle = connect(b.export("v", "--name", "writer")[0])
        if not write(handle, OLD, seconds=30, flush=True):
            raise SetUpFailed("the first write failed")
        until("ctl2 to catch up", lambda: len({it["applied"] for it in b.replicas().values()}) == 1)

        hosts.cut("c", "ab")
        # The first of these reaches the cut-off blade once the cut has healed. The second is never sent to it.
        if not all(write(handle, data, seconds=30, flush=True) for data in (OLD[:4096], NEW)):
            raise SetUpFailed("a write during the cut failed")
        handle.shutdown()
        b("stop", "writer")
        say("during the cut:", volume()["state"], volume()["blades"])

        hosts.cut_power("a")
        for name in "ctl0", "ctl1":
            a.log_file(name).unlink()
        a.force_when_asked()
        # A host without power does not send again what it had sent into the cut.
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        if os.environ.get("MODE") != "running":
            b.kill(f"b-r0-{SUFFIX}")
        if CONTROL:
            c.kill(f"c-r0-{SUFFIX}")
        hosts.heal()
        hosts.up("a", "b", "c")
        b.accept_loss()
        until("the rack to serve", b.serving)
        wait(lambda: volume().get("state") == "healthy", 15)
        say("after:", volume()["state"], volume()["blades"], volume()["cause"])
        if KIND == "region" and volume()["state"] == "lost":
            return False, "the region is lost"
        got = read(connect(b.export("v", "--name", "reader")[0]), len(NEW), seconds=10)
        say("scrub:", b.attempt("scrub"))
        if got is not None and got != NEW:
            return True, f"the {KIND} is {volume()['state']}, and {got.count(OLD[:4096])} of 64 flushed pages are old"
        return False, "the data came back" if got else "the read gave no data"


main(test)
