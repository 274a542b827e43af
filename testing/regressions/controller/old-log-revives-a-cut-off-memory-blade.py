#!/usr/bin/python3
# id: recover-7
# variants: FORCED=1
"""Host c is cut off with one copy of a region, which is then written. The other host loses power, and its logs go back.

The region is then served from c, with old pages. With FORCED=1 the old log is used for a forced recovery, once before the
cut and once after it. With MODE=quiet no election comes between the copy of the logs and the cut.
CONTROL=1 keeps the current logs.
"""

import json
import os
import subprocess

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
REPLICAS, FORCED = ("ctl0", "ctl1", "ctl2"), "FORCED" in os.environ
QUIET = os.environ.get("MODE") == "quiet"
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


def restore(host, logs):
    for name, log in logs.items():
        if FORCED and name != "ctl2":
            host.log_file(name).unlink()
        else:
            host.log_file(name).write_bytes(log)
    if FORCED:
        host.force_when_asked()


def test():
    with Hosts(SHARES) as hosts:
        a = hosts["a"]
        until("the rack to serve", a.serving)
        create = ("region", "create", "r", "--size", "1MiB", "--on", "c-r0-mem0,a-r0-mem0")
        until("both blades", lambda: a.attempt(*create).returncode == 0)
        store(a, OLD, "first")
        until("the replicas", lambda: a.settled(3) and len({it["applied"] for it in a.replicas().values()}) == 1)
        if not QUIET:
            a.kill(*REPLICAS)
        logs = {name: a.log_file(name).read_bytes() for name in REPLICAS}
        if not QUIET:
            restore(a, logs)
            a("start", *REPLICAS)
            until("the rack to serve", a.serving)
        store(a, OLD, "second")

        hosts.cut("c", "a")
        store(a, NEW, "third")
        hosts.cut_power("a")
        if not CONTROL:
            restore(a, logs)
        # A host without power does not send again what it had sent into the cut.
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        hosts.heal()
        hosts.up("a")
        a.accept_loss()
        until("the rack to serve", a.serving)
        state = lambda: a.status()["regions"][0]["state"]
        if wait(lambda: state() in ("lost", "tainted"), 3):
            return False, f"the region is {state()}"
        got = read(connect(a.export("r", "--name", "reader")[0]), len(NEW), seconds=5)
        old = got.count(OLD[:4096]) if got else 0
        return old > 0, f"the region is {state()}, and {old} of 64 pages are old"


main(test)
