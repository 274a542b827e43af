#!/usr/bin/python3
# id: core-5
"""A switch that runs out of descriptors has healthy blades declared dead, and a mirrored region is lost with no fault.

The rack starts with a hard limit of LIMIT open files (2,048 to be quick; `doctor` asks for 16,384, for which use LIMIT=16384 TASKS=7000). Ordinary library tasks (`bench pages`), far fewer than the rack admits, use up the switch's descriptors with their links.
Someone then creates regions that need new links from pipelines to two blades. The dial fails with EMFILE, and the switch counts that against the blades.
CONTROL=1 runs a tenth of the tasks.
"""

import os
import resource
import subprocess
import time

from harness import CONTROL, FATEWIRE, main, until
from harness.disks import connect, timed
from regressions.history.area import LimitedRack, told

LIMIT, TASKS = int(os.environ.get("LIMIT", "2048")), int(os.environ.get("TASKS", "1000"))


def scene():
    shape = "--processors", 4, "--memory", 6, "--storage", 1, "--pipelines", 3
    with LimitedRack(*shape, wrapper=["prlimit", f"--nofile={LIMIT}"]) as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "a")[0])
        client.pwrite(b"kept" * 1024, 0)
        switch = rack.part("active")["pid"]
        for _ in range(TASKS // 1000):
            rack.launch(
                FATEWIRE,
                "bench",
                "pages",
                "--clients",
                100 if CONTROL else 1000,
                "--scattered",
                "--uniform",
                "--size",
                "64MiB",
                "--depth",
                8,
                "--seconds",
                600,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        used = lambda: len(os.listdir(f"/proc/{switch}/fd"))
        if CONTROL:
            time.sleep(10)
        else:
            until("the ports to use their share of descriptors", lambda: used() >= LIMIT - LIMIT // 8 - 1, 400)
            # This takes away the reserve that the switch keeps from ports, so that it has no descriptor at all.
            resource.prlimit(switch, resource.RLIMIT_NOFILE, (LIMIT // 2, LIMIT // 2))
        time.sleep(3)
        print("descriptors:", used(), "declared so far:", told(rack, "declared"))
        for n in range(3):
            (
                rack("region", "create", f"new{n}", "--size", "4MiB", "--spread", "--on", "r0-mem0,r0-mem1"),
                time.sleep(0.07),
            )
        deadline = time.monotonic() + 28
        while time.monotonic() < deadline and not any(
            e["event"] == "declared" and "r" in e["regions"] for e in rack.events()
        ):
            time.sleep(1)
        deaths = told(rack, "declared")
        return (
            any("blade" in cause for cause in deaths),
            f"declared: {deaths[:6]}; the old region is {rack.region('r')['state']}; reading it: {timed(lambda: client.pread(4, 0))[1]}",
        )


main(scene)
