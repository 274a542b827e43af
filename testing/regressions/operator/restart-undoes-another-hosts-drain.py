#!/usr/bin/python3
# id: ops-13b
"""As ops-13, but `drain` runs on another host than `restart`. CONTROL=1 drains afterwards."""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import ROOT, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, processors = 2, memory = 2", "b": "memory = 1"}, {"a": "ctl0"})
hosts.up()
a, b, part = hosts["a"], hosts["b"], "a-r0-proc0"
started, stopping, go = ROOT / "started", ROOT / "stopping", ROOT / "go"
need(a.healthy(), "the rack did not serve")
program = f"trap 'touch {stopping}' TERM; touch {started}; until [ -e {go} ]; do sleep 0.1; done"
a("run", "--detach", "--local", "16MiB", "--on", part, "--", "sh", "-c", program)
need(wait(started.exists), "the task did not start")
restart = a.spawn("restart", "--end-tasks", part, "--timeout", "1m")
need(wait(stopping.exists), "the task was not told to stop")
if not CONTROL:
    b("drain", part)
go.touch()
said = restart.communicate(timeout=60)[0]
need(restart.returncode == 0, f"`restart` said {said!r}")
if CONTROL:
    b("drain", part)
is_drained = a.named("parts", part)["drained"]
verdict(not is_drained, f"after `drain` and `restart` have succeeded, drained is {is_drained}")
