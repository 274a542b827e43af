#!/usr/bin/python3
# id: tools-23
"""`restart` loses its terminal while it drains a blade. The blade stays drained, also after `restart` is run again, under "healthy".

CONTROL=1 sends SIGINT in place of SIGHUP.
"""

import signal

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 3, "--storage", 0, "--pipelines", 1)
(ROOT / "spec.toml").write_text("[class.slow]\nrebuild_rate = '1MiB'\n"), c("fate", "apply", ROOT / "spec.toml")
c("region", "create", "r", "--size", "3MiB", "--fate", "slow", "--on", "r0-mem0,r0-mem1"), c.fill("r", "mine", 768)
child = c.spawn("restart", "r0-mem0")
need(wait(lambda: c.named("parts", "r0-mem0")["drained"], 5), "no drain")
child.send_signal(signal.SIGINT if CONTROL else signal.SIGHUP), child.wait(30)
c.show("restart", "r0-mem0")
verdict(
    c.named("parts", "r0-mem0")["drained"],
    f"drained: {c.named('parts', 'r0-mem0')['drained']}; {c('status').splitlines()[0]}",
)
