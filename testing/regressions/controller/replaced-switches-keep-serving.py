#!/usr/bin/python3
# id: controller-3
"""Two switches that were both declared dead keep leasing to each other, so two switches serve one region at once.

Hosts a and b (a switch each, and a processor, a memory blade and a storage blade on a) are cut off from the three
replicas and the other blades. The operator starts host b's switch on a spare machine. That switch takes over, and
declares a's parts dead, and its tasks failed. Those tasks go on reading old data, and have writes acknowledged.
If the new switch is refused, the operator turns host b off and declares its switch dead, as the refusal says.
With CONTROL=1 the two old switches are cut off from each other too.
"""

import json
import time

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW, LATE = (word * 512 for word in (b"old-old-", b"new-new-", b"zombie!!"))
BLADES = "processors = 1, memory = 1, storage = 1"
SHARES = {
    "a": f"racks.0 = {{ switches = 1, {BLADES} }}",
    "b": "racks.0 = { switches = 1 }",
    "c": f'controllers = ["ctl0"]\nracks.0 = {{ {BLADES} }}',
    "d": 'controllers = ["ctl1"]',
    "e": 'controllers = ["ctl2"]',
}


def test():
    with Hosts(SHARES, later="n") as hosts:
        a, c = hosts["a"], hosts["c"]
        until("the rack to serve", c.serving)
        c("region", "create", "shared", "--size", "1MiB")
        c("region", "create", "single", "--size", "1MiB", "--fate", "unmirrored", "--on", "a-r0-mem0")
        uris = json.loads(a("export", "shared", "single", "--name", "left", "--json"))["uris"]
        left, single = map(connect, uris)
        right = connect(c.export("shared", "--name", "right")[0])
        if not (write(left, OLD * 64) and write(single, OLD)):
            raise SetUpFailed("the first writes failed")
        time.sleep(1)
        hosts.cut("ab", "cde")
        if CONTROL:
            hosts.cut("a", "b")
        time.sleep(2)
        hosts.cut("ab", "n")
        hosts.write_topology(b="n")
        up = lambda: hosts["n"].attempt("up", "--detach", "--topology", hosts.root / "topology.toml", "--host", "b")
        ended = up()
        if ended.returncode and "fatewire declare-dead b-r0-switch0" in ended.stderr and not c.serving():
            say("the new switch was refused, because the old one may still be running")
            hosts.cut_power("b")
            c("declare-dead", "b-r0-switch0")
            up()
        failed = lambda: any(t["name"] == "left" and t["state"] == "failed" for t in c.status()["tasks"])
        if not wait(failed, 40):
            raise SetUpFailed("the new switch did not take over")
        if not write(right, NEW * 64, seconds=20):
            raise SetUpFailed("the new switch does not serve")
        say(
            "declared dead:",
            [p["name"] for p in c.status()["parts"] if p["state"] == "dead"],
            "and task left; task right overwrote `shared`",
        )
        time.sleep(1)
        acknowledged = write(single, LATE, seconds=2)
        reads = [read(left, 4096, 4096 * page, seconds=1) for page in range(8)]
        stale = reads.count(OLD)
        say("the failed task's write:", acknowledged, " its reads of `shared`:", [it and it[:8] for it in reads])
        if stale or acknowledged:
            return (
                True,
                f"a task that was declared dead read {stale} of 8 stale pages, and its write was acknowledged: {bool(acknowledged)}",
            )
        return False, "the failed task got no answer"


main(test)
