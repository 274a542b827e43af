#!/usr/bin/python3
# id: ops-18
# timing: it times `status`
"""In a topology one controller replica is paused. `status` must still answer within a second, and takes over 1.5 s.

The quickest of ten tries counts, since a busy machine can delay any one. CONTROL=1 pauses nothing.
"""

import signal
import time

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Solo, wait

own_network()
rack = Solo()
rack.describe(share="switches = 2, processors = 1, memory = 2")
rack(*rack.up_argv)
need(rack.healthy(), "the rack did not serve")
if not CONTROL:
    rack.signal(signal.SIGSTOP, "ctl2")
need(wait(lambda: rack.attempt("tenant", "set", "al", "--tasks", 1).returncode == 0), "the others have no majority")
times = []
while len(times) < 10 and min(times, default=1) >= 1:
    start = time.monotonic()
    rack.attempt("status")
    times.append(time.monotonic() - start)
need(rack.status()["racks"][0]["serving"], "the rack does not serve")
verdict(min(times) >= 1, f"the quickest `status` took {min(times):.2f} s")
