#!/usr/bin/python3
# id: admin-3
"""`up --racks 2` gets Ctrl-C while it waits for the new rack. The same command again says "serving".

The new rack has no quotas and the built-in specification, and neither command says so.
A replica is paused for a moment, so that the first `up` is still waiting. CONTROL=1 sends no Ctrl-C.
"""

import signal

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.extra]\n")
c("fate", "apply", ROOT / "spec.toml")
c("tenant", "set", "al", "--storage", "10MiB")

c.signal(signal.SIGSTOP, "ctl2")
first = c.spawn("up", "--detach", "--racks", 2)
need(wait(lambda: "r1-proc0" in c.pids(), 30, 0.01), "the new rack did not start")
if not CONTROL:
    first.send_signal(signal.SIGINT)
    first.wait(30)
c.signal(signal.SIGCONT, "ctl2")
said = first.communicate(timeout=100)[0]
second = c.show("up", "--detach", "--racks", 2)
need(second.returncode == 0, "the second up failed")

wrong = []
if "quotas" not in said + second.stderr:
    if c.show("volume", "create", "big", "--size", "1GiB", "--tenant", "al", "--rack", 1).returncode == 0:
        wrong.append("1 GiB was made under a quota of 10 MiB")
    if "extra" not in c("fate", "rules", "--rack", 1):
        wrong.append("rack 1 lacks the specification")
verdict(wrong, "; ".join(wrong) or "the new rack has the policy, or `up` said that it lacks it")
