#!/usr/bin/python3
# id: admin-2
"""A backup is started beside its original, as docs/restoring.md allows. It has the original's mount service.

At the original's next `down` and `up`, the copy mounts its own volume on that folder first. A program of the original
then reads the backup's old file, and what it syncs there never reaches the original's volume.
CONTROL=1 does not start the copy.
"""

import os

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_mounts()
original, copy, data = Cluster("original"), Cluster("copy"), ROOT / "data"
original.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
original("fate", "apply", ROOT / "spec.toml")
original("volume", "create", "data", "--size", "64MiB")
original("volume", "mount", "data", data, "--fate", "service")


def swap(text):
    """Has a program of the original replace the file, and returns what it held."""
    script = f"cat {data}/file 2>/dev/null; echo {text} > {data}/file && sync {data}/file"
    return original("run", "--local", "16MiB", "--", "sh", "-c", script)


def mounted(seconds=30):
    return wait(lambda: os.path.ismount(data) and os.path.exists(data / "file"), seconds)


swap("old")
original("down")
sh("cp", "-a", original.dir, copy.dir)
original.up()
need(mounted(), "the original did not mount its volume")
swap("new")
if not CONTROL:
    copy.up()
original("down")
mounted(0 if CONTROL else 10)
original.up()
need(mounted(), "nothing is mounted")
seen = swap("newest")
copy.attempt("down")
need(mounted(60), "the original did not mount its volume again")
kept = swap("last")
verdict((seen, kept) != ("new", "newest"), f"the program read {seen!r} and synced 'newest'; the volume has {kept!r}")
