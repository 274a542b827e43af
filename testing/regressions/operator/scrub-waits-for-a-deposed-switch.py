#!/usr/bin/python3
# id: steward-10
"""The active switch hangs during a scrub, and the standby takes over.

`scrub` says that it is still scrubbing for as long as the old switch hangs. CONTROL=1 kills that switch instead.
"""

import os
import signal
import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import Cluster, wait

rack = Cluster()
rack.up("--processors", 1, "--memory", 0, "--storage", 2, "--pipelines", 1)
rack("volume", "create", "data", "--size", "16MiB")
rack.fill("data", "kept", 4096)
rack("fabric", "--part", "r0-disk0", "--latency", "500ms")  # stands in for a large volume


def active():
    return next((it["name"] for it in rack.status()["parts"] if it["role"] == "active"), None)


old, scrub = active(), rack.spawn("scrub")
on_exit(scrub.kill)
time.sleep(1)
rack.signal(signal.SIGKILL if CONTROL else signal.SIGSTOP, old)
need(wait(lambda: active() not in (old, None)), "the standby did not take over")
rack("fabric", "--clear")
has_ended = wait(lambda: scrub.poll() is not None, int(os.environ.get("WAIT", "18")))
scrub.kill()
verdict(not has_ended, f"scrub {'ended' if has_ended else 'still waits'}: {scrub.communicate()[0].strip()[-200:]!r}")
