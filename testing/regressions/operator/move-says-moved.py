#!/usr/bin/python3
# id: operator-7
# variants: MODE=mirrored MODE=drain
"""`volume move` prints "moved" and exits with 0 when the blade to leave crashes in mid-move, though nothing has moved.

The volume has one copy. MODE=mirrored gives it two, and both blades crash. MODE=drain shows the same of `drain`, with a
region of one copy. CONTROL=1 leaves the crash out.
"""

import os
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, mirrored = Cluster(), os.environ.get("MODE") == "mirrored"
c.up("--processors", 1, "--memory", 2, "--storage", 3, "--pipelines", 2)
(ROOT / "spec.toml").write_text(
    f'version = 1\n[class.slow]\nreplicas = {2 if mirrored else 1}\nrebuild_rate = "4MiB"\n'
)
c("fate", "apply", ROOT / "spec.toml")
if os.environ.get("MODE") == "drain":
    c("region", "create", "r", "--size", "16MiB", "--fate", "slow", "--on", "r0-mem0"), c.fill("r", "kept", 4096)
    drain = c.spawn("drain", "r0-mem0")
    time.sleep(1), CONTROL or c.kill("r0-mem0")
    said, state = drain.communicate(timeout=100)[0].strip(), c.named("regions", "r")["state"]
    verdict(
        drain.returncode == 0 and state == "lost",
        f"drain exited with {drain.returncode} ({said}), and the region is {state}",
    )
holders = ["r0-disk0", "r0-disk1"][: 2 if mirrored else 1]
c("volume", "create", "v", "--size", "16MiB", "--fate", "slow", "--on", ",".join(holders))
c.fill("v", "flushed", 4096)
move = c.spawn("volume", "move", "v", "--from", "r0-disk0", "--to", "r0-disk2")
need(wait(lambda: c.named("volumes", "v")["extents"][0]["rebuilding_on"], 5), "the move to begin")
if not CONTROL:
    c.kill(*holders)
said = move.communicate(timeout=100)[0].strip()
print(f"volume move -> {move.returncode}: {said}")
c.up(), c.healthy()
blades = c.named("volumes", "v")["blades"]
verdict(
    move.returncode == 0 and "r0-disk0" in blades,
    f"the move exited with {move.returncode}, and the volume is on {blades}",
)
