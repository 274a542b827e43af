#!/usr/bin/python3
# id: history-1
# timing: its steps must fit within a lease
"""A switch that restarts grants leases to its long-dead predecessor, which then answers a dead task with stale data.

1. The active switch is cut off from the rest, together with one controller follower, one memory blade and one processor.
2. The standby takes over and declares that blade and processor dead. A task on the majority's side overwrites a page.
3. The new active switch is killed and started again. It can now reach both sides, the majority over a slower path.
4. It takes its first rows from the stale follower. They name the old switch as active, so it grants that one leases.
A read that the dead task began long after its declaration is then answered, with the overwritten value.
CONTROL=1 leaves out the restart. DELAY_MS sets how much slower the majority's path is.
"""

import os
import time

import nbd
from harness import CONTROL, SetUpFailed, main, until
from regressions.history.area import FaultyRack

DELAY = int(os.environ.get("DELAY_MS", "150"))


def scene():
    rack = FaultyRack()
    rack.use_topology("a", "switches = 2, processors = 2, memory = 3, storage = 1", ports=40)
    with rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "a-r0-mem0,a-r0-mem1")
        doomed, survivor = nbd.NBD(), nbd.NBD()
        doomed.connect_uri(rack.export("r", "--name", "doomed", "--on", "a-r0-proc0", "--socket", rack.root / "a")[0])
        survivor.connect_uri(
            rack.export("r", "--name", "survivor", "--on", "a-r0-proc1", "--socket", rack.root / "b")[0]
        )
        survivor.pwrite(b"OLD!" * 1024, 0)
        assert doomed.pread(4, 0) == b"OLD!"
        time.sleep(1)
        old, new, follower = (rack.part(role)["name"] for role in ("active", "standby", "follower"))
        majority = ",".join(name for name in ("ctl0", "ctl1", "ctl2") if name != follower)
        minority = f"{old},{follower},a-r0-mem0,a-r0-proc0"
        steps = [
            f"0s cut {minority} and {majority},a-r0-mem1,a-r0-mem2,a-r0-proc1,a-r0-disk0 for 12s",
            f"0s cut {old},{follower} and {new} for 6.1s",
            f"0s cut a-r0-mem0,a-r0-proc0 and {new} for 12s",
        ]
        steps += [f"6s delay {majority} to {new} by {DELAY}ms for 6s"] * bool(DELAY) + [f"6s kill {new} for 200ms"] * (
            not CONTROL
        )
        rack.inject("\n".join(steps) + "\n")
        began = time.monotonic()
        death = until(
            "the declaration",
            lambda: [e for e in rack.events() if e["event"] == "declared" and "doomed" in e["tasks"]],
            5,
        )[0]
        survivor.pwrite(b"NEW!" * 1024, 0)
        assert survivor.pread(4, 0) == b"NEW!"
        if time.monotonic() - began > 5.8:
            raise SetUpFailed("the takeover took too long")
        buffer, sent = nbd.Buffer(4), time.time_ns()
        cookie, answer = doomed.aio_pread(buffer, 0), None
        try:
            while answer is None and time.monotonic() - began < 11.5:
                doomed.poll(20)
                if doomed.aio_command_completed(cookie):
                    answer = bytes(buffer.to_bytearray())
        except nbd.Error as error:
            print("the read failed:", error.string)
        if answer is None:
            return False, "the dead task's read was not acknowledged"
        return True, (
            f"a read begun {(sent - death['unix_ns']) / 1e6:.0f} ms after its task was declared dead, and after NEW! was acknowledged, "
            f"returned {answer.decode()} {(time.time_ns() - death['unix_ns']) / 1e9:.1f} s after the declaration"
        )


main(scene)
