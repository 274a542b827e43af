#!/usr/bin/python3
# id: steward-4
"""A stopped cluster moves to another disk, and a new, unrelated cluster is made at its old path, on ext4.

That file system gives the new folder the number of the inode that was just freed. The moved cluster takes it for its
original: `up` removes its services for good, and replaces its secret. CONTROL=1 makes no new cluster.
"""

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_mounts()
# On a file system of its own, nothing else can take the inode first.
(ROOT / "disk").mkdir()
sh("truncate", "-s", "1G", ROOT / "image"), sh("mkfs.ext4", "-q", ROOT / "image")
sh("mount", "-o", "loop", ROOT / "image", ROOT / "disk")
(ROOT / "disk/lib").mkdir()
shape = ("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
first, moved = Cluster("disk/lib/first"), Cluster("moved")
first.up(*shape)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
first("fate", "apply", ROOT / "spec.toml")
first("run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sleep", 1000)
first("down")
inode = first.dir.stat().st_ino
sh("mv", first.dir, moved.dir)
if not CONTROL:
    first.up(*shape), first("down")
    print("the folder's inode was", inode, "and is", first.dir.stat().st_ino)
said = moved.attempt("up", "--detach")
need(said.returncode == 0, f"up failed: {said.stderr}")
runs = wait(lambda: any(it["name"] == "web" and it["state"] == "running" for it in moved.status()["tasks"]), 10)
verdict(not runs, f"the service {'runs' if runs else 'is gone'}; up said {said.stderr.strip()!r}")
