#!/usr/bin/python3
# id: second-3
"""After a forced recovery, an unmirrored region goes back to the blade that it left, and is healthy with old pages.

With ctl2 down, the region moves off host c, which is cut off as the move ends. The region is written. Then host a, with
the other two replicas, is lost with its disks. The move's target runs throughout, and has every write.
CONTROL=1 lets the old blade free its copy before the cut.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 512 for word in (b"old data", b"new data"))
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]',
    "b": "racks.0 = { switches = 2, processors = 1, memory = 1, storage = 1 }",
    "c": 'controllers = ["ctl2"]\nracks.0 = { memory = 1 }',
}


def test():
    with Hosts(SHARES) as hosts:
        a, b, c = (hosts[name] for name in "abc")
        until("the rack to serve", b.serving)
        until("the replicas", lambda: b.settled(3))
        (hosts.root / "fate.toml").write_text('[class.single]\nreplicas = 1\nrebuild_rate = "1MiB"\n')
        b("fate", "apply", hosts.root / "fate.toml")
        create = ("region", "create", "r", "--size", "2MiB", "--fate", "single", "--on", "c-r0-mem0")
        until("the region", lambda: b.attempt(*create).returncode == 0)
        region = lambda: next(iter(b.status()["regions"]), {})

        def store(data, task):
            handle = connect(b.export("r", "--name", task)[0])
            if not write(handle, data, seconds=30):
                raise SetUpFailed("a write failed")
            handle.shutdown()
            b("stop", task)

        store(OLD, "first")
        until("ctl2 to catch up", lambda: len({it["applied"] for it in b.replicas().values()}) == 1)
        c.kill("ctl2")
        until("a leader", lambda: b.leader() and b.serving())
        move = subprocess.Popen(b.argv("region", "move", "r", "--from", "c-r0-mem0", "--to", "b-r0-mem0"))
        until("the move to begin", lambda: "rebuilding" in b("events", "--json"))
        if not CONTROL:
            # The pause holds back the move's last commit, so that the cut comes before the old copy is freed.
            replica = a.pids()["ctl1"]
            os.kill(replica, signal.SIGSTOP)
            time.sleep(4)
            hosts.cut("c", "ab")
            os.kill(replica, signal.SIGCONT)
        move.wait(60)
        until("the move to end", lambda: region().get("blades") == ["b-r0-mem0"])
        if CONTROL:
            time.sleep(4)
            hosts.cut("c", "ab")
        store(NEW, "second")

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
        wait(lambda: region().get("state") == "healthy", 5)
        after = f"the region is {region()['state']} on {region()['blades']}"
        if region()["state"] in ("lost", "tainted"):
            return False, after
        got = read(connect(b.export("r", "--name", "reader")[0]), len(NEW), seconds=5)
        if got is not None and got != NEW:
            return True, f"{after}, and {got.count(OLD[:4096])} of 512 pages are old"
        return False, f"{after}, and " + ("the data came back" if got else "the read gave no data")


main(test)
