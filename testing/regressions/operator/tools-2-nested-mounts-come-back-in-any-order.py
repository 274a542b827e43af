#!/usr/bin/python3
"""Two mounts with `restart = true`, one inside the other (a database and its log). After `down` and `up` they start in any order.

If the inner one is first, the outer one covers it: its files are gone and new ones go to the wrong volume, under "healthy".
Uses operator/oplib.py. CONTROL=1 puts the two mounts side by side.
"""

from pathlib import Path

from toolslib import *

own_mounts()
c = Cluster()
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml")
outer = ROOT / "db"
inner = ROOT / "wal" if CONTROL else outer / "wal"
for name, path in ("db", outer), ("wal", inner):
    c("volume", "create", name, "--size", "64MiB")
    c("volume", "mount", name, path, "--fate", "service", "--name", f"{name}-mount")
    with open(path / "saved", "w") as file:
        file.write(name), file.flush(), os.fsync(file.fileno())
for cycle in range(1, 9):
    c("down")
    c.up()
    if not c.healthy(15):
        c.show("status")
        continue
    if not (inner / "saved").exists():
        c.show("status")
        print("".join(line for line in Path("/proc/mounts").read_text().splitlines() if str(ROOT) in line))
        verdict(True, f"after {cycle} down and up the rack is healthy, and {inner} holds {os.listdir(inner)}")
verdict(False, "both volumes were in place after each of 8 down and up")
