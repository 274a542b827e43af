#!/usr/bin/python3
# id: second-4
"""A task writes and flushes a volume, and after a forced recovery reads older pages, with no error and no notice.

With ctl2 down, an unmirrored volume moves off host c, which is cut off as the move ends. The task writes it. Then host a,
with the other two replicas and the move's target, is lost with its disks. The writes are gone, so the task must fail.
CONTROL=1 restarts the blade that was cut off.
"""

import os
import shutil
import signal
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 512 for word in (b"old data", b"new data"))
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]\nracks.0 = { storage = 1 }',
    "b": "racks.0 = { switches = 2, processors = 1, memory = 2 }",
    "c": 'controllers = ["ctl2"]\nracks.0 = { storage = 1 }',
}


def test():
    with Hosts(SHARES) as hosts:
        a, b, c = (hosts[name] for name in "abc")
        until("the rack to serve", b.serving)
        until("the replicas", lambda: b.settled(3))
        (hosts.root / "fate.toml").write_text('[class.single]\nreplicas = 1\nrebuild_rate = "1MiB"\n')
        b("fate", "apply", hosts.root / "fate.toml")
        create = ("volume", "create", "v", "--size", "2MiB", "--fate", "single", "--on", "c-r0-disk0")
        until("the volume", lambda: b.attempt(*create).returncode == 0)
        volume = lambda: next(iter(b.status()["volumes"]), {})
        handle = connect(b.export("v", "--name", "writer")[0])
        if not write(handle, OLD, seconds=30, flush=True):
            raise SetUpFailed("the first write failed")
        until("ctl2 to catch up", lambda: len({it["applied"] for it in b.replicas().values()}) == 1)
        c.kill("ctl2")
        until("a leader", lambda: b.leader() and b.serving())

        move = subprocess.Popen(b.argv("volume", "move", "v", "--from", "c-r0-disk0", "--to", "a-r0-disk0"))
        until("the move to begin", lambda: "rebuilding" in b("events", "--json"))
        # The pause holds back the move's last commit, so that the cut comes before the old copy is freed.
        replica = a.pids()["ctl1"]
        os.kill(replica, signal.SIGSTOP)
        time.sleep(4)
        hosts.cut("c", "ab")
        os.kill(replica, signal.SIGCONT)
        move.wait(60)
        if not write(handle, NEW, seconds=30, flush=True):
            raise SetUpFailed("the write after the move failed")

        hosts.cut_power("a")
        for name in "ctl0", "ctl1", "a-r0-disk0":
            shutil.rmtree(a.dir / "parts" / name)
        a.force_when_asked()
        # A host without power does not send again what it had sent into the cut.
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        if CONTROL:
            c.kill("c-r0-disk0")
        hosts.heal()
        hosts.up("a", "b", "c")
        b.accept_loss()
        until("the rack to serve", b.serving)
        wait(lambda: volume().get("state") == "healthy", 10)
        got = read(handle, len(NEW), seconds=5)
        why = " ".join(b.attempt("why", "writer").stdout.split())
        if got is not None and got != NEW:
            return True, f"the writer reads {got.count(OLD[:4096])} of its 512 flushed pages as old: {why}"
        return False, f"the volume is {volume()['state']}, and the writer read no old page: {why}"


main(test)
