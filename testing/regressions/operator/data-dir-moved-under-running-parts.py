#!/usr/bin/python3
# id: tools-1
# variants: MODE=copy
"""`data_dir` is changed to another disk. `up` says "move that folder first", and then accepts it though the parts run.

They go on writing to the unlinked files, so every later flush is lost at the next `down` and `up`. Uses operator/oplib.py.
CONTROL=1 runs `down` before the move. MODE=copy copies the folders in place of moving them.
"""

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import ROOT, Solo, sh, tmpfs

own_network()
old, new = ROOT / "old-disk", tmpfs("new-disk")
c = Solo()
c.describe(old)
c(*c.up_argv)
c("volume", "create", "v", "--size", "8MiB")
c.fill("v", "before")

c.describe(new)
advice = c.show(*c.up_argv)
need(advice.returncode, "up did not ask for a move")
if CONTROL or "down" in advice.stderr or "stop" in advice.stderr:
    c("down")
sh(*(["cp", "-a"] if MODE == "copy" else ["mv"]), *old.iterdir(), new)
if c.show(*c.up_argv).returncode:
    verdict(False, "up refused the new data_dir")
need(c.healthy(), "not healthy after the move")
c.fill("v", "after")
c("volume", "create", "w", "--size", "8MiB")
c.fill("w", "after")
c("down")
c(*c.up_argv)
c.healthy()
got, listed = c.reads("v"), [it["name"] for it in c.status()["volumes"]]
print(c("status").splitlines()[0])
c.show("scrub")
verdict(got != {"after": 256} or "w" not in listed, f"v holds {got}, and the volumes are {listed}")
