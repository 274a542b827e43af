#!/usr/bin/python3
# id: ledger-6
"""For a moment, a processor's host answers the active switch's packets with resets, as a firewall does while it reloads.

The switch's end of a port's link closes, and the task's end stays open. The request that was in flight is not sent
again, though the rack serves. The latency only widens the moment. CONTROL=1 drops the packets instead.
"""

import os
import time

import nbd
from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import Hosts, told

PATIENCE = float(os.environ.get("PATIENCE", "12"))


def scene():
    shares = {"a": "switches = 2, memory = 2, storage = 2", "b": "processors = 1"}
    with Hosts(shares, {"a": ["ctl0", "ctl1", "ctl2"]}, "b") as rack:
        rack("region", "create", "r", "--size", "1MiB")
        uri = rack.export("r", "--name", "reader", "--socket", rack.root / "nbd")[0]
        client = connect(uri)
        client.pwrite(b"x" * 4096, 0)
        rack("fabric", "--latency", "400ms")
        client.pread(4096, 0)

        # Only pages are this large, so heartbeats go on.
        how = "drop" if CONTROL else "reject with tcp reset"
        rack.drop("a", "b", f"meta l4proto tcp meta length > 1000 {how}")
        began, cookie = time.monotonic(), client.aio_pread(nbd.Buffer(4096), 0)
        time.sleep(1)
        rack.heal()
        rack("fabric", "--clear")
        other, _ = timed(lambda: connect(uri).pread(4096, 0))
        outcome = "was answered"
        try:
            while not client.aio_command_completed(cookie):
                if time.monotonic() - began > PATIENCE:
                    outcome = "still had no answer"
                    break
                client.poll(100)
        except nbd.Error as error:
            outcome = f"failed ({error.string})"
        status = rack("status").splitlines()[0]
        return outcome != "was answered", (
            f"the read {outcome} after {time.monotonic() - began:.1f} s; another took {other:.2f} s; {status}; "
            f"deaths: {told(rack, 'declared')}"
        )


main(scene)
