#!/usr/bin/python3
# id: controller-8
# variants: MODE=stale
"""Two `tenant set` commands for different limits both succeed, and one limit is lost.

The command reads the quota, changes it and writes all of it back. With CONTROL=1 the two run one after the other.
With MODE=stale they always do, but the second reads from a follower that lags, while the others pause for 4 s; with CONTROL=1 it does not lag.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, main, slow_disk
from regressions.controller.area import OneHost


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as c:
        lost, tries = [], 40
        for n in range(tries):
            children = []
            for limit in ("--tasks", 5), ("--regions", 0):
                children.append(subprocess.Popen(c.argv("tenant", "set", f"t{n}", *limit), stdout=subprocess.DEVNULL))
                CONTROL and children[-1].wait()
            codes = [child.wait() for child in children]
            quota = next(it["quota"] for it in c.report("tenant", "list") if it["name"] == f"t{n}")
            if codes == [0, 0] and (quota["tasks"], quota["regions"]) != (5, 0):
                lost.append(quota)
        return bool(lost), f"{len(lost)} of {tries} pairs lost a confirmed limit {lost[:1]}"


def stale():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as c:
        pids, follower = c.pids(), next(name for name, it in c.replicas().items() if not it["leads"])
        others = [pids[name] for name in ("ctl0", "ctl1", "ctl2") if name != follower]
        tracer = None if CONTROL else slow_disk(pids[follower], 60)
        try:
            c("region", "create", "first", "--size", "1MiB")
            c("tenant", "set", "t", "--storage", "1MiB")
            time.sleep(0.5)
            [os.kill(pid, signal.SIGSTOP) for pid in others]
            child = subprocess.Popen(c.argv("tenant", "set", "t", "--tasks", 5), stdout=subprocess.DEVNULL)
            time.sleep(4)
            [os.kill(pid, signal.SIGCONT) for pid in others]
            code = child.wait(30)
        finally:
            tracer and (tracer.terminate(), tracer.wait())
        quota = next(it["quota"] for it in c.report("tenant", "list") if it["name"] == "t")
        return quota["storage"] is None, f"`tenant set --tasks` exited {code}, and the quota is {quota}"


main(stale if os.environ.get("MODE") == "stale" else test)
