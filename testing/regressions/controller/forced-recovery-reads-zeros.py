#!/usr/bin/python3
# id: controller-2
# variants: KIND=volume
"""After a forced recovery that forgets a drain, a region that the remaining log does hold reads as zeros, with no error.

ctl2 is down. Both blades of an exported region are drained, so its copies move. Then ctl0 and ctl1 are lost with their
disks, and the operator forces each, as the manual says. With CONTROL=1 nothing is drained. KIND=volume tries a volume.
"""

import os
import time

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import OneHost, until

KIND = os.environ.get("KIND", "region")
BLADES = {"region": ["r0-mem0", "r0-mem1"], "volume": ["r0-disk0", "r0-disk1"]}[KIND]
DATA = b"precious" * 512 * 16


def test():
    with OneHost("--processors", 1, "--memory", 4, "--storage", 4) as c:
        c(KIND, "create", "data", "--size", "16MiB", "--on", ",".join(BLADES))
        handle = connect(c.export("data", "--name", "user")[0])
        if not write(handle, DATA, flush=True):
            raise SetUpFailed("the write failed")
        time.sleep(0.5)
        c.kill("ctl2")
        for blade in [] if CONTROL else BLADES:
            c("drain", blade)
        time.sleep(2)
        row = lambda: next((it["state"], it["blades"], it["cause"]) for it in c.status()[KIND + "s"])
        say("before:", row(), "reads back:", read(handle, len(DATA)) == DATA)
        c.kill("ctl0", "ctl1")
        for name in "ctl0", "ctl1":
            c.log_file(name).unlink()
        c.begin_start("ctl2")
        until("ctl2 to wait", lambda: "ctl2" in c.replicas())
        for name in "ctl0", "ctl1":
            c("controller", "replace", name, "--force")
        c.accept_loss()
        until("the rack to serve", c.serving)
        time.sleep(2)
        got = read(handle, len(DATA), seconds=10)
        say(
            "after:",
            row(),
            [(t["name"], t["state"]) for t in c.status()["tasks"]],
            "scrub exits",
            c.attempt("scrub").returncode,
        )
        if got is not None and got != DATA:
            return (
                True,
                f"the same running export read {'zeros' if not any(got) else 'other data'} where it had written, and the {KIND} is {row()[0]}",
            )
        return False, "the data came back" if got else "the read gave no data"


main(test)
