#!/usr/bin/python3
# id: ops-6
"""The disk of all three controller replicas stalls. A command is refused as if they could not be reached.

The refusal should mention their disks. CONTROL=1 stalls nothing.
"""

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh

own_mounts()
disk = ROOT / "disk"
disk.mkdir()
sh("truncate", "-s", "256M", ROOT / "image"), sh("mkfs.ext4", "-q", ROOT / "image")
sh("mount", "-o", "loop", ROOT / "image", disk)
c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
c("down")
sh("cp", "-aT", c.dir / "parts", disk), sh("mount", "--bind", disk, c.dir / "parts")
c.up()
need(c.healthy(), "the rack is not healthy")
CONTROL or sh("fsfreeze", "--freeze", disk)
try:
    made = c.attempt("region", "create", "notes", "--size", "1MiB", timeout=20)
    print(c.attempt("status", timeout=20).stdout, c.attempt("run", "--local", "16MiB", "--", "true").stderr)
finally:
    CONTROL or sh("fsfreeze", "--unfreeze", disk)
need(CONTROL or made.returncode == 1, f"the command exited with {made.returncode}")
verdict(made.returncode != 0 and "disk" not in made.stderr, f"the command said {made.stderr.strip()!r}")
