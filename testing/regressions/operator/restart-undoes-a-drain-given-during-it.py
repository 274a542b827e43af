#!/usr/bin/python3
# id: ops-13
"""`drain` succeeds while `restart` is at work on that part, and `restart` then undrains it. CONTROL=1 drains afterwards."""

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

rack, started, stopping, go = Cluster(), ROOT / "started", ROOT / "stopping", ROOT / "go"
rack.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
program = f"trap 'touch {stopping}' TERM; touch {started}; until [ -e {go} ]; do sleep 0.1; done"
rack("run", "--detach", "--local", "16MiB", "--on", "r0-proc0", "--", "sh", "-c", program)
need(wait(started.exists), "the task did not start")
restart = rack.spawn("restart", "--end-tasks", "r0-proc0", "--timeout", "1m")
need(wait(stopping.exists), "the task was not told to stop")
if not CONTROL:
    drain = rack.spawn("drain", "r0-proc0")
    # It says either that it has finished or that it waits.
    print(drain.stdout.readline())
go.touch()
said = restart.communicate(timeout=60)[0]
need(restart.returncode == 0, f"`restart` said {said!r}")
if CONTROL:
    drain = rack.spawn("drain", "r0-proc0")
need(drain.wait(60) == 0, "`drain` failed")
is_drained = rack.named("parts", "r0-proc0")["drained"]
verdict(not is_drained, f"after `drain` and `restart` have succeeded, drained is {is_drained}")
