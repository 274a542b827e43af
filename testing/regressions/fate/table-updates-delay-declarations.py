#!/usr/bin/env python3
# id: fate-14
# timing: it times a declaration
"""One tenant's ordinary commands run the switch's update budget into debt, and every declaration in the rack waits it out.

Bob resets one large, empty region over and over for ten seconds, and stops. Each reset is charged one update for each
extent, at once and without limit, and a hold counts as in force only when that debt has been paid. Then a memory blade is
killed, and alice writes to her mirrored region.

With CONTROL=1 bob's region has one extent.
"""

import os
import subprocess
import threading
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, kill, until

SECONDS, THREADS = float(os.environ.get("SECONDS", "10")), int(os.environ.get("THREADS", "3"))


def test():
    with FateRack(memory=16) as rack:
        rack.fw("region", "create", "notes", "--size", "1MiB", "--tenant", "alice", "--on", "r0-mem0,r0-mem1")
        alice = rack.spawn(
            "run",
            "--tenant",
            "alice",
            "--local",
            "16MiB",
            "--map",
            "notes:notes",
            "--",
            "sh",
            "-c",
            "echo ready; read x; echo y > notes",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        )
        alice.stdout.readline()
        rack.fw(
            "region",
            "create",
            "scratch",
            "--size",
            "1MiB" if CONTROL else "64GiB",
            "--tenant",
            "bob",
            "--fate",
            "unmirrored",
        )
        extents, resets, end = len(rack.region("scratch")["extents"]), [], time.monotonic() + SECONDS

        def churn():
            while time.monotonic() < end:
                resets.append(rack.fw("region", "reset", "scratch", "--tenant", "bob", check=False).returncode)

        threads = [threading.Thread(target=churn) for _ in range(THREADS)]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        blade = rack.part("r0-mem0")["pid"]
        kill(blade)
        began = time.time()
        alice.stdin.write(b"\n")
        alice.wait(100)
        stalled = time.time() - began
        event = until(
            "the declaration",
            lambda: next((it for it in rack.events() if it["event"] == "declared" and it["part"] == "r0-mem0"), None),
            10,
        )
        took = event["unix_ns"] / 1e9 - began
    return (
        took > 1,
        f"after {resets.count(0)} resets of {extents} extents, the dead blade was declared after {took:.2f} s, and alice's write took {stalled:.2f} s",
    )


main(test)
