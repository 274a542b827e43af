#!/usr/bin/python3
# id: ops-18
# timing: it times `status`
"""In a topology one controller replica is paused. `status` must still answer within a second, and takes over 1.5 s.

The quickest of ten tries counts, since a busy machine can delay any one. CONTROL=1 pauses nothing.
"""

from toolslib import *

own_network()
rack = Solo()
rack.describe(share="switches = 2, processors = 1, memory = 2")
rack(*rack.up_argv)
need(rack.healthy(), "the rack did not serve")
if not CONTROL:
    rack.signal("ctl2", signal.SIGSTOP)
need(until(lambda: rack.run("tenant", "set", "al", "--tasks", 1).returncode == 0), "the others have no majority")
times = []
while len(times) < 10 and min(times, default=1) >= 1:
    start = time.monotonic()
    rack.run("status")
    times.append(time.monotonic() - start)
need(rack.status()["racks"][0]["serving"], "the rack does not serve")
verdict(min(times) >= 1, f"the quickest `status` took {min(times):.2f} s")
