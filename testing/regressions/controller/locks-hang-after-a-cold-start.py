"""Two tasks take turns at a lock while every controller replica is killed and started again. They must go on, or fail.

CONTROL=1 kills no replica.
"""

import os
import time

from harness import CONTROL, PIPED, need, own_mounts, say, wait
from regressions.storage.area import main_with_rack

REPLICAS = "ctl0", "ctl1", "ctl2"
LOCKER = """
import fcntl, os, sys
while not os.path.exists("enough"):
    file = os.open("disk", os.O_RDWR)
    fcntl.flock(file, fcntl.LOCK_EX)
    os.close(file)
    open(sys.argv[1], "a").close()
"""


def test(rack):
    os.chdir(rack.root)
    rack.up(processors=2)
    rack("volume", "create", "v", "--size", "1MiB")
    run = "run", "--local", "64MiB", "--map", "v:disk", "--", "/usr/bin/python3", "-c", LOCKER
    tasks = [rack.launch(*rack.argv(*run, name), **PIPED) for name in "ab"]
    need(wait(lambda: os.path.exists("a") and os.path.exists("b"), 30), "the tasks got no lock")
    if not CONTROL:
        rack.kill(*REPLICAS)
        rack.start(*REPLICAS)
    time.sleep(3)
    open("enough", "w").close()
    has_ended = wait(lambda: all(it.poll() is not None for it in tasks), 30)
    if not has_ended:
        say(rack("status"), rack("events")[-1500:])
    return not has_ended, f"the tasks' exit statuses are {[it.poll() for it in tasks]}"


own_mounts()
main_with_rack(test, 110)
