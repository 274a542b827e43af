#!/usr/bin/python3
"""A program evicts while every answer takes 300 ms, as on an overloaded rack. Each late batch takes a new thread and a
new link, so thousands of programs feed the overload, and use up the machine's threads. CONTROL=1 adds no delay.
"""

import os
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, sh, wait

c = Cluster()
c.up("--processors", 1, "--memory", 4, "--storage", 0, "--pipelines", 1)
CONTROL or c("fabric", "--latency", "300ms")
program = ["dd", "if=/dev/urandom", "of=/dev/null", "bs=48M", "count=1", "iflag=fullblock"]
run = c.spawn("run", "--local", "8MiB", "--", *program)
count = lambda: [len(os.listdir(f"/proc/{run.pid}/{kind}")) for kind in ("task", "fd")]
evicts = lambda: "reclaimer" in sh("sh", "-c", f"cat /proc/{run.pid}/task/*/comm; true").stdout
need(CONTROL or wait(evicts, step=0.001), "the program evicts nothing")
first = most = count()
for _ in range(100):
    most = list(map(max, most, count()))
    time.sleep(0.02)
c("fabric", "--clear")
need(run.wait(100) == 0, "the program failed")
threads, descriptors = (now - then for now, then in zip(most, first))
verdict(threads > 6 or descriptors > 45, f"the pager took {threads} more threads, and {descriptors} more descriptors")
