#!/usr/bin/python3
# id: steward-2
# variants: MODE=renamed
"""The operator renames a cluster's folder aside, restores a backup in its place, and later starts the folder that was set
aside, to fetch something from it. With MODE=renamed, the live folder is renamed, and then its backup is started.

Both clusters run the mount service, and the other one takes over the mount point at the next `down` and `up`. A program
reads the other cluster's file, and what it syncs misses its own volume. CONTROL=1 does not start the other cluster.
"""

import os

from harness import CONTROL, MODE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_mounts()
live, aside, backup, data = Cluster("live"), Cluster("aside"), Cluster("backup"), ROOT / "data"
live.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
live("fate", "apply", ROOT / "spec.toml")
live("volume", "create", "data", "--size", "64MiB")
live("volume", "mount", "data", data, "--fate", "service")


def swap(text):
    """Has a program of the live cluster replace the file, and returns what it held."""
    script = f"cat {data}/file 2>/dev/null; echo {text} > {data}/file && sync {data}/file"
    return live("run", "--local", "16MiB", "--", "sh", "-c", script)


def mounted(seconds=30):
    return wait(lambda: os.path.ismount(data) and os.path.exists(data / "file"), seconds)


swap("old")
live("down")
sh("cp", "-a", live.dir, backup.dir)
live.dir.rename(aside.dir)
if MODE == "renamed":
    live, other = aside, backup
else:
    sh("cp", "-a", backup.dir, live.dir)
    other = aside
live.up()
need(mounted(), "the live cluster did not mount its volume")
swap("new")
if not CONTROL:
    other.attempt("up", "--detach")
live("down")
mounted(0 if CONTROL else 10)
live.up()
need(mounted(), "nothing is mounted")
seen = swap("newest")
other.attempt("down")
need(mounted(60), "the live cluster did not mount its volume again")
kept = swap("last")
verdict((seen, kept) != ("new", "newest"), f"the program read {seen!r} and synced 'newest'; the volume has {kept!r}")
