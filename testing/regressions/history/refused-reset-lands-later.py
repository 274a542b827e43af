#!/usr/bin/python3
# id: core-2
# variants: KIND=volume
"""A `region reset` that was refused in a partition takes effect when the partition heals, and erases writes that were acknowledged since.

Host c, with a follower replica, is cut off by nftables. `region reset` on c is refused for want of a majority. The operator repeats it on host a, where it succeeds, and a task
fills the region. When the partition heals, c's kernel delivers the command that the follower had relayed on a link which it closed long before.
KIND=volume does the same with `volume delete`, and a new volume of the same name. CONTROL=1 leaves out the refused command.
Needs root.
"""

import os
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect
from regressions.history.area import Hosts, told

VOLUME = os.environ.get("KIND") == "volume"


def scene():
    blades = "switches = 1, processors = 1, memory = 1, storage = 1"
    with Hosts(
        {"a": blades, "b": blades, "c": "processors = 1"}, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "a"
    ) as rack:
        create, command = (
            (("volume", "create"), ("volume", "delete", "r"))
            if VOLUME
            else (("region", "create"), ("region", "reset", "r"))
        )
        rack(*create, "r", "--size", "1MiB")
        rack("drain", "ctl2")  # Only so that the leader is on the majority's side.
        time.sleep(float(os.environ.get("SETTLE", "3")))
        for other in "ab":
            rack.drop("c", other), rack.drop(other, "c")
        began = time.monotonic()
        time.sleep(float(os.environ.get("AFTER", "0")))
        if not CONTROL:
            refused = rack["c"].attempt(*command)
            if refused.returncode == 0:
                raise SetUpFailed("the command was not refused")
            print("on c:", refused.stderr.strip())
        rack(*command)
        if VOLUME:
            rack(*create, "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0), client.flush()
        if VOLUME:
            client.shutdown(), rack("stop", "e")
        time.sleep(max(0, began + float(os.environ.get("CUT", "12")) - time.monotonic()))
        rack.heal()
        intact = (
            (lambda: any(v["name"] == "r" for v in rack.status().get("volumes", []) + rack.status()["regions"]))
            if VOLUME
            else (lambda: client.pread(4, 0) == b"kept")
        )
        if not intact():
            print("gone at once")
        for _ in range(60):
            if not intact():
                return (
                    True,
                    f"the flushed data is gone {time.monotonic() - began:.1f} s after the partition began; events: {told(rack, 'changed')}",
                )
            time.sleep(0.25)
        return False, "the data stayed"


main(scene)
