#!/usr/bin/python3
# id: manage-5
"""A task on r0-proc1 uses a mount on r0-proc0, and one on r0-proc2 a mount on r0-proc1. `restart --all` must take the blades
from the last to the first. It refuses r0-proc0 after it has restarted most other parts. CONTROL=1 reverses the chain."""

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c = Cluster()
c.up("--processors", 3, "--memory", 2, "--storage", 2, "--pipelines", 1)
blades = [f"r0-proc{n}" for n in ((2, 1, 0) if CONTROL else (0, 1, 2))]
for n in range(2):
    c("volume", "create", f"data{n}", "--size", "32MiB")
    c("volume", "mount", f"data{n}", ROOT / f"data{n}", "--on", blades[n])
    file = ROOT / f"data{n}/file"
    c("run", "--detach", "--local", "16MiB", "--on", blades[n + 1], "--", "sh", "-c", f"exec sleep 999 > {file}")
need(wait(lambda: sum(bool(it["mounts"]) for it in c.status()["tasks"]) == 2), "the programs did not open their files")
done = c.show("restart", "--end-tasks", "--all")
need(done.returncode == 0 or "uses the file system" in done.stderr, "`restart` failed for another reason")
verdict(done.returncode != 0, f"`restart --all` gave {done.returncode}")
