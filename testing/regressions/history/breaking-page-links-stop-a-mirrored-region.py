#!/usr/bin/python3
# id: seventh-3
"""Large packets from both switches to one memory blade are answered with resets. The blade stays live, and its region
stops, though the other copy is sound. Needs root.

CONTROL=1 leaves out the fault.
"""

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import Hosts

RESET = "meta l4proto tcp meta length gt 1400 reject with tcp reset"


def scene():
    shares = {"a": "switches = 2", "c": "processors = 1, storage = 1", "d": "memory = 1", "e": "memory = 1"}
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c") as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        if not CONTROL:
            rack.drop("a", "e", RESET)
        seconds, error = timed(lambda: client.pwrite(b"next" * 1024, 4096))
        if error:
            return True, f"the write failed after {seconds:.0f} s: {error}"
        pages = []
        waited, error = timed(lambda: pages.append(client.pread(8192, 0)))
        is_right = pages == [b"kept" * 1024 + b"next" * 1024]
        return not is_right, f"the write took {seconds:.0f} s and the read {waited:.0f} s; its error: {error}"


main(scene)
