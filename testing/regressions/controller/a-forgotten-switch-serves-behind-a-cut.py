#!/usr/bin/python3
"""A switch moves to a spare machine, and the logs then go back to before that, while both switches are cut off.

The old machine is turned on again, and its switch takes over. The task behind the cut goes on having its writes acknowledged, so
the rack must not declare it dead before the operator has turned its host off and said so. CONTROL=1 does that at once.
"""

import json
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, write
from regressions.controller.area import Host, Hosts, until, wait

OLD, LATE = (word * 512 for word in (b"old-old-", b"zombie!!"))
REPLICAS = ("ctl0", "ctl1", "ctl2")
SHARES = {
    "a": "racks.0 = { switches = 1, processors = 1, memory = 1 }",
    "b": "racks.0 = { switches = 1 }",
    "c": f"controllers = {json.dumps(REPLICAS)}\nracks.0 = {{ processors = 1, memory = 1, storage = 1 }}",
}


def test():
    with Hosts(SHARES, later="n") as hosts:
        a, c = hosts["a"], hosts["c"]
        state = lambda kind, name: next((it["state"] for it in c.status()[kind] if it["name"] == name), None)
        up = lambda machine: machine.attempt(
            "up", "--detach", "--topology", hosts.root / "topology.toml", "--host", "b"
        )
        is_whole = lambda: c.serving() and all(part["state"] == "live" for part in c.status()["parts"])
        until("the rack to serve", is_whole)
        c("region", "create", "single", "--size", "1MiB", "--fate", "unmirrored", "--on", "a-r0-mem0")
        single = connect(a.export("single", "--name", "left")[0])
        if not write(single, OLD):
            raise SetUpFailed("the first write failed")
        until("the replicas", lambda: c.settled(3) and len({it["applied"] for it in c.replicas().values()}) == 1)
        c.kill(*REPLICAS)
        logs = {name: c.log_file(name).read_bytes() for name in REPLICAS}
        c("start", *REPLICAS)
        until("the rack to serve", is_whole)

        hosts.cut_power("b")
        until("the switch's death", lambda: state("parts", "b-r0-switch0") == "dead" and c.serving())
        hosts.write_topology(b="n")
        up(hosts["n"])
        until("the moved switch", is_whole)
        time.sleep(1)  # The active switch finds its new standby.

        hosts.cut("an", "bc")
        c.kill(*REPLICAS)
        for name, log in logs.items():
            c.log_file(name).write_bytes(log)
        c("start", *REPLICAS)
        hosts.write_topology()
        # One machine cannot see another's folder.
        hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', str(hosts["n"].dir)]
        up(Host(hosts["b"].dir, hosts["b"].prefix + hide))
        until("a takeover", c.serving)
        until("the roll call", lambda: "a-r0-proc0" in (c.status()["racks"][0]["held"] or ""))
        if not CONTROL and wait(lambda: state("tasks", "left") == "failed", 8) and write(single, LATE, seconds=20):
            return True, "the write of a task that was declared dead was acknowledged"
        hosts.cut_power("n")
        c("controller", "proceed", "--accept-loss")
        until("the declaration", lambda: state("tasks", "left") == "failed")
        until("the region's loss", lambda: state("regions", "single") == "lost")
        is_acknowledged = bool(write(single, LATE, seconds=2))
        return is_acknowledged, f"the write of a task that was declared dead was acknowledged: {is_acknowledged}"


main(test)
