"""A cluster's `parts` folder is a symbolic link to another disk. The operator copies the cluster with the command in
docs/restoring.md, and that disk is then lost. The copy must have the volume. CONTROL=1 makes no link."""

import os
import re
import shutil
from pathlib import Path

from harness import CONTROL, verdict
from regressions.operator.area import ROOT, Cluster, sh

manual = (Path(os.environ["FATEWIRE_SRC"]) / "docs/restoring.md").read_text()
(command,) = re.findall(r"copy each host's folder with `(.*?)`", manual)
original, copy = Cluster("original"), Cluster("copy")
original.up("--processors", 1, "--memory", 1, "--storage", 2, "--pipelines", 1, "--blade-size", "64MiB")
original("volume", "create", "data", "--size", "8MiB")
original.fill("data", "old")
before = original.reads("data")
original("down")
parts = original.dir / "parts"
if not CONTROL:
    parts.symlink_to(parts.rename(ROOT / "elsewhere"))
sh(*command.split(), original.dir, copy.dir)
shutil.rmtree(parts.resolve())
shutil.rmtree(original.dir)
after = None if copy.show("up", "--detach").returncode else copy.reads("data")
verdict(after != before, f"the volume held {before}, and after `{command}` the copy's holds {after}")
