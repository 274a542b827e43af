#!/usr/bin/python3
# id: controller-6
"""`controller replace --force` from another host reports success and does nothing if the replicas that are left kept running.

ctl2 is paused until it has lost its vote. ctl1's host is then lost for good, and ctl2 resumes. There is no majority, as the
manual says, so the operator forces ctl1 from host a. With CONTROL=1 ctl2 is restarted where it would be resumed.
"""

import os
import signal
import time

from harness import CONTROL, main, say
from regressions.controller.area import Hosts, until, wait

SHARES = {
    "a": 'controllers = ["ctl0"]',
    "b": 'controllers = ["ctl1"]',
    "c": 'controllers = ["ctl2"]',
    "d": "racks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }",
}


def test():
    with Hosts(SHARES) as hosts:
        a, c = hosts["a"], hosts["c"]
        until("the rack to serve", a.serving)
        a("drain", "ctl1")  # so that ctl0 leads
        a("drain", "ctl2")
        os.kill(c.pids()["ctl2"], signal.SIGSTOP)
        until("ctl2 to lose its vote", lambda: a.replicas().get("ctl0", {}).get("without_vote") == "ctl2")
        time.sleep(1)
        hosts.cut_power("b")
        if CONTROL:
            c.kill("ctl2")
            c.begin_start("ctl2")
        else:
            os.kill(c.pids()["ctl2"], signal.SIGCONT)
        time.sleep(3)
        ended = a.attempt("controller", "replace", "ctl1", "--force")
        say("replace exits", ended.returncode, "|", ended.stderr, "|", ended.stdout.strip())
        if ended.returncode:
            return True, "the command could not help"
        if wait(lambda: a.attempt("tenant", "set", "t", "--tasks", 1).returncode == 0, 30):
            return False, "the two that are left went on"
        say(a.attempt("controller", "list").stdout)
        return True, "30 s after a successful forced replace there is still no majority"


main(test)
