#!/usr/bin/python3
# id: placed-1
# variants: MODE=blade
"""A cluster's `parts` folder is a symbolic link to another disk, so `cp -a` copies no data. `up` in the copy claims to be a
separate cluster, and what is written there overwrites the original's volume.

With MODE=blade only the storage blades' folders are links. CONTROL=1 makes no link."""

import shutil

from harness import CONTROL, MODE, verdict
from regressions.operator.area import ROOT, Cluster, sh

original, copy = Cluster("original"), Cluster("copy")
original.up("--processors", 1, "--memory", 1, "--storage", 2, "--pipelines", 1)
original("volume", "create", "data", "--size", "8MiB")
original.fill("data", "old")
before = original.reads("data")
original("down")
parts = original.dir / "parts"
for folder in [] if CONTROL else list(parts.glob("*disk*")) if MODE else [parts]:
    folder.symlink_to(folder.rename(ROOT / f"elsewhere-{folder.name}"))
sh("cp", "-a", original.dir, copy.dir)
if copy.show("up", "--detach").returncode:
    # The refusal's advice must work.
    shutil.rmtree(copy.dir)
    sh("cp", "-aL", original.dir, copy.dir)
    copy.up()
copy.fill("data", "new")
copy("down")
original.up()
after = original.reads("data")
verdict(after != before, f"the original's volume held {before}, and now holds {after}")
