#!/usr/bin/python3
# id: core-8
"""An active switch that reaches only one of three replicas never has a silent blade declared dead, and is not replaced either.

`inject` cuts the active switch off from the two followers. It still hears the leader and the standby, its rows are current, its commands commit, and `status` says `healthy`.
One memory blade is then paused, as when its host loses power. A write to a mirrored region fails after 30 s. CONTROL=1 cuts the switch off from one follower only.
"""

import time

from harness import CONTROL, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", 2) as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "a")[0])
        followers = [p["name"] for p in rack.status()["parts"] if p["role"] == "follower"]
        rack.inject(
            f"0s cut active and {','.join(followers[: 1 if CONTROL else 2])} for 50s\n3s pause r0-mem0 for 45s\n"
        )
        time.sleep(2)
        headline = rack("status").splitlines()[0]
        time.sleep(1.5)
        write = timed(lambda: client.pwrite(b"b" * 4096, 0))
        return (
            bool(write[1]),
            f"before the pause `status` said {headline!r}; the write: {write}; declared: {told(rack, 'declared')}; now: {rack('status').splitlines()[0]}",
        )


main(scene)
