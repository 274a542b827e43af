#!/usr/bin/python3
# id: recover-2
"""The controller is recovered twice from the same old log, while the other parts keep running.

Between the two, the switches take over from each other. CONTROL=1 makes the second recovery from the current log.
"""

import json

import nbd
from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import OneHost, until, wait

DATA = b"the data" * 512


def recover(c, log=None):
    c.kill("ctl0", "ctl1", "ctl2")
    for name in "ctl0", "ctl1":
        c.log_file(name).unlink()
    c.force_when_asked()
    if log:
        c.log_file("ctl2").write_bytes(log)
    c("start", "ctl0", "ctl1", "ctl2", "--no-wait")


def has_applied_everything(c):
    return c.settled(3) and len({it["applied"] for it in c.replicas().values()}) == 1


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as c:
        c("volume", "create", "v", "--size", "1MiB")
        if not write(connect(c.export("v")[0]), DATA, seconds=30, flush=True):
            raise SetUpFailed("the write failed")
        until("the replicas", lambda: has_applied_everything(c))
        c.kill("ctl0", "ctl1", "ctl2")
        old = c.log_file("ctl2").read_bytes()
        recover(c)
        until("the rack to serve", lambda: c.serving() and has_applied_everything(c))
        for _ in range(2):
            c("restart", "r0-switch0", "r0-switch1", "--force")
        until("the rack to serve", lambda: c.serving() and has_applied_everything(c))
        recover(c, None if CONTROL else old)
        c.accept_loss()

        def reads():
            ended = c.attempt("export", "v", "--json", timeout=5)
            try:
                return ended.returncode == 0 and read(connect(json.loads(ended.stdout)["uris"][0]), len(DATA), seconds=3)
            except nbd.Error:  # The export ends if its processor blade has yet to start afresh.
                return None

        got = wait(reads, 15, 1)
        if got and got != DATA:
            raise SetUpFailed("the read is wrong, which is another bug")
        return not got, "the volume serves" if got else f"no read after 15 s: {c.attempt('status').stdout[:200]}"


main(test)
