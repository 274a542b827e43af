#!/usr/bin/python3
# id: redo-2
"""Two of three controller replicas have crashed, and are started again just after `run --detach` has begun.

A new task should wait three seconds for a majority. This one is refused at once, and the reason names the one replica that
runs. CONTROL=1 names the class with `--fate`.
"""

import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

rack = Cluster()
rack.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
need(rack.healthy(), "the rack is not healthy")
rack.kill("ctl0", "ctl1")
began = time.monotonic()
job = rack.spawn("run", "--detach", "--local", "16MiB", *["--fate", "mirrored"] * CONTROL, "--", "sleep", "60")
wait(lambda: job.poll() is not None, 1, 0.01)
is_early, waited = job.poll() is not None, time.monotonic() - began
rack("start", "ctl0", "ctl1")
said = job.communicate(timeout=30)[0].strip()
verdict(is_early, f"`run --detach` waited {waited:.2f} s for the replicas, exited with {job.returncode}, and said {said!r}")
