#!/usr/bin/python3
# id: resume-6
"""One of three controller logs is damaged in a backup, which is started while its original's folder is in place.

`up` names `controller replace --force`, but leaves no replica running, so that command refuses. The backup's volume
cannot be read. CONTROL=1 moves the original's folder away first.
"""

from harness import CONTROL, verdict
from regressions.operator.area import ROOT, Cluster, sh

original, copy = Cluster("original"), Cluster("copy")
original.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
original("volume", "create", "data", "--size", "8MiB")
original.fill("data", "kept")
original("down")
sh("cp", "-a", original.dir, copy.dir)
with open(copy.dir / "parts/ctl1/raft.redb", "r+b") as log:
    log.write(b"x" * 8192)
if CONTROL:
    original.dir.rename(ROOT / "away")

print("up:", copy.attempt("up", "--detach", "--wait", "5s").stderr.strip().splitlines()[-1:])
replaced = copy.show("controller", "replace", "ctl1", "--force")
if replaced.returncode and not copy.pids():
    verdict(True, "the command that `up` names refuses, and nothing runs")
copy.up()
seen = copy.reads("data")
verdict(seen != {"kept": 256}, f"the backup's volume holds {seen}")
