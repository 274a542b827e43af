#!/usr/bin/python3
# id: redo-1
"""`inject` kills a memory blade for two seconds, and pauses the storage blades for four. `down` starts meanwhile.

Its mount must flush, and so waits for the pause to end. `inject` waits for `down` before it undoes the kill, and never
ends the pause. `down` kills the mount at its timeout, and what that had cached is lost. CONTROL=1 kills no blade.
"""

from pathlib import Path

from harness import CONTROL, need, on_exit, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
rack, data = Cluster(), ROOT / "data"
rack.up("--processors", 1, "--memory", 3, "--storage", 2, "--pipelines", 1)
rack("volume", "create", "data", "--size", "64MiB"), rack("volume", "mount", "data", data)
(data / "cached").write_text("written before down")
steps = ["0s pause r0-disk0,r0-disk1 for 4s"] + ["0s kill r0-mem2 for 2s"] * (not CONTROL)
(ROOT / "faults.txt").write_text("\n".join(steps))
stat = Path(f"/proc/{rack.pids()['r0-disk1']}/stat")
inject = rack.spawn("inject", ROOT / "faults.txt")
on_exit(inject.kill)
need(wait(lambda: stat.read_text().split()[2] == "T", 10, 0.01), "inject paused nothing")
down = rack.show("down", "--timeout", "15s")
print(inject.communicate(timeout=30)[0])
rack.up()
need(rack.healthy(), "the rack did not come back")
rack("volume", "mount", "data", data)
kept = (data / "cached").exists() and (data / "cached").read_text()
verdict(down.returncode or not kept, f"`down` exited with {down.returncode}, and the file holds {kept!r}")
