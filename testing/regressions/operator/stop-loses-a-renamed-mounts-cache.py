#!/usr/bin/python3
# id: operator-8
# variants: MODE=down
"""After a folder above a mount has been renamed, `stop` and `down` write nothing that is cached, and report success.

CONTROL=1 leaves the rename out. MODE=down uses `down` in place of `stop`.
"""

import os
from pathlib import Path

from harness import CONTROL, verdict
from regressions.operator.area import ROOT, Cluster

c, top = Cluster(), ROOT / "app"
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "64MiB")
c("volume", "mount", "v", top / "data", "--name", "mount")
if not CONTROL:
    top = top.rename(ROOT / "app-v2")
(top / "data/file").write_bytes(b"x" * 1000000)
done = c.show("down") if os.environ.get("MODE") == "down" else c.show("stop", "mount")
c.up()
left = str(top) in Path("/proc/mounts").read_text()
c("volume", "mount", "v", ROOT / "again", "--name", "again")
kept = (ROOT / "again/file").exists() and (ROOT / "again/file").read_bytes() == b"x" * 1000000
verdict(
    done.returncode == 0 and not kept,
    f"the command exited with {done.returncode}; the file is {'kept' if kept else 'gone'}; the old mount is {'still there' if left else 'gone'}",
)
