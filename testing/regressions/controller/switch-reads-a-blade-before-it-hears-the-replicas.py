#!/usr/bin/python3
# id: recover-7c
"""As in recover-7, a blade is cut off and the logs go back. The new switch then reaches it before it reaches the replicas.

The switch reads its old pages, and rebuilds the mirror from them. A firewall holds back the blade's own dials, which
otherwise lose that race only at times. CONTROL=1 keeps the current logs.
"""

import json
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
REPLICAS, BLADE = ("ctl0", "ctl1", "ctl2"), "c-r0-mem0"
SHARES = {
    "a": f"controllers = {json.dumps(REPLICAS)}\nracks.0 = {{ switches = 2, processors = 1, memory = 1, storage = 1 }}",
    "c": "racks.0 = { memory = 1 }",
}


def store(host, data, task):
    handle = connect(host.export("r", "--name", task)[0])
    if not write(handle, data, seconds=30):
        raise SetUpFailed("a write failed")
    handle.shutdown()
    host("stop", task)


def test():
    with Hosts(SHARES) as hosts:
        a, c = hosts["a"], hosts["c"]
        until("the rack to serve", a.serving)
        create = ("region", "create", "r", "--size", "1MiB", "--on", f"{BLADE},a-r0-mem0")
        until("both blades", lambda: a.attempt(*create).returncode == 0)
        store(a, OLD, "first")
        until("the replicas", lambda: a.settled(3) and len({it["applied"] for it in a.replicas().values()}) == 1)
        a.kill(*REPLICAS)
        logs = {name: a.log_file(name).read_bytes() for name in REPLICAS}
        a("start", *REPLICAS)
        until("the rack to serve", a.serving)
        time.sleep(2)  # The blade hears of the new leader.
        hosts.cut("c", "a")
        store(a, NEW, "second")
        hosts.cut_power("a")
        for name in () if CONTROL else REPLICAS:
            a.log_file(name).write_bytes(logs[name])
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        dials = f"ip saddr {hosts.address['c']} tcp flags == syn drop;"
        hosts.nft("a", f"flush ruleset\ntable ip cut {{ chain i {{ type filter hook input priority 0; {dials} }}; }}")
        hosts.nft("c", "flush ruleset")
        hosts.up("a")
        a.accept_loss()
        until("the rack to serve", a.serving)
        state = lambda: until("a status", lambda: a.status()["regions"])[0]["state"]
        wait(lambda: state() in ("lost", "tainted"), 4)
        hosts.heal()
        until("the blade to hear of it", lambda: c.log(BLADE).count("has had a cold start") > 1)
        if wait(lambda: state() in ("lost", "tainted"), 3):
            return False, f"the region is {state()}"
        got = read(connect(a.export("r", "--name", "reader")[0]), len(NEW), seconds=5)
        old = got.count(OLD[:4096]) if got else 0
        return old > 0, f"the region is {state()}, and {old} of 64 pages are old"


main(test)
