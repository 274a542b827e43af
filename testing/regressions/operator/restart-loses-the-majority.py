#!/usr/bin/python3
# id: operator-16
"""`restart` of one controller replica goes ahead while `status` says that another is cut off, and the majority is lost.

The cut is a second old, so that replica still has its vote. CONTROL=1 leaves the restart out.
"""

import subprocess
import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
need(c.healthy(), "a healthy rack")
cut, other = [p["name"] for p in c.status()["parts"] if p["role"] == "follower"]
inject = subprocess.Popen(c.argv("inject", "-"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
inject.stdin.write(f"0s cut {cut} for 40s\n".encode()), inject.stdin.close()
on_exit(inject.terminate)
print(need(wait(lambda: c.named("parts", cut)["cause"], 3), "status to show the cut"))
restart = None if CONTROL else c.spawn("restart", other)
time.sleep(10)
done = c.show("region", "create", "r", "--size", "1MiB")
inject.terminate(), inject.wait()
if restart:
    print("restart:", restart.communicate(timeout=70)[0].strip().split("\n")[-1], restart.returncode)
verdict(done.returncode != 0, f"10 s after the cut began, `region create` exited with {done.returncode}")
