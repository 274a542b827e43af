"""A region that a cold start has tainted must acknowledge no write that begins after the taint is in `events`.

The region has two extents on separate blades. The replicas, the switches and one blade of the second extent die together, and the
controller's messages take 400 ms to reach the switch. CONTROL=1 taints the region by a writer's crash instead.
"""
# id: recover-3 at 27a980e6

import signal
import time

from forgetting import REPLICAS, level
from harness import CONTROL, MIB, PAGE, Rack, main, need, until
from harness.disks import connect, write

SWITCHES = "r0-switch0", "r0-switch1"


def test():
    with Rack("--processors", 1, "--memory", 4, "--storage", 2, "--pipelines", 2) as rack:
        rack.spec("[class.output]\ntaintable = true\n")
        rack("region", "create", "r", "--size", "256MiB", "--spread", "--fate", "output")
        first, second = (it["blades"] for it in rack.region("r")["extents"])
        disk = connect(rack.export("r", "--fate", "independent")[0])
        need(all(write(disk, b"a" * PAGE, at) for at in (0, 255 * MIB)), "the first writes failed")
        if CONTROL:
            need(write(other := connect(rack.export("r", "--name", "writer")[0]), b"a" * PAGE), f"{other} could not write")
        else:
            rack.send(signal.SIGSTOP, *REPLICAS, *SWITCHES)
            rack.kill(*REPLICAS, *SWITCHES, next(it for it in second if it not in first))
            rack.launch(*rack.argv("start", *REPLICAS, *SWITCHES), stdout=-3, stderr=-3)
            until("the replicas", lambda: level(rack))
            until("a switch", lambda: sum(it["event"] == "promoted" for it in rack.events()) > 1)
            time.sleep(1)
        writer = CONTROL and rack.task("writer")["pid"]
        rack.inject(f"0s delay {','.join(REPLICAS)} to {','.join(SWITCHES)} by 400ms for 20s\n")
        rack.launch("kill", "-9", writer) if CONTROL else rack("controller", "proceed")
        is_taint = lambda it: it["event"] == "declared" and "r" in it["regions"] or "may lack writes" in str(it)
        until("the taint", lambda: any(map(is_taint, rack.events())), 30, 0.005)
        began, late = time.monotonic(), []
        while (after := time.monotonic() - began) < 1:
            late += [after] if write(disk, b"b" * PAGE) else []
            time.sleep(0.02)
        need(rack.region("r")["state"] == "tainted", "the region is not tainted")
        return late, f"{len(late)} writes that began up to {max(late, default=0) * 1000:.0f} ms after the taint was in `events` were acknowledged"


main(test)
