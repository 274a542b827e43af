#!/usr/bin/python3
# id: steward-1
# variants: MODE=mount
"""The operator upgrades as the changelog says: `down`, a backup, and `up` with this release.

The backup has the live cluster's ports and secret, and is not recognised as a copy. `volume delete` in it deletes the live
cluster's volume. With MODE=mount, `up` in it keeps the mount service, which then takes over the live cluster's folder.
EARLIER names an earlier release's binary. Without one, the script drops `home` from the description, as those lack it.
CONTROL=1 takes the backup after the upgrade.
"""

import json
import os

from harness import CONTROL, FATEWIRE, MODE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_mounts()
earlier = os.environ.get("EARLIER")
live, backup, data = Cluster("live", earlier), Cluster("backup"), ROOT / "data"
live.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
live("volume", "create", "data", "--size", "64MiB")


def swap(text):
    """Has a program of the live cluster replace the file, and returns what it held."""
    script = f"cat {data}/file 2>/dev/null; echo {text} > {data}/file && sync {data}/file"
    return live("run", "--local", "16MiB", "--", "sh", "-c", script)


def mounted(seconds=30):
    return wait(lambda: os.path.ismount(data) and os.path.exists(data / "file"), seconds)


if MODE == "mount":
    (ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    live("fate", "apply", ROOT / "spec.toml")
    live("volume", "mount", "data", data, "--fate", "service")
    swap("old")
live("down")
if not earlier:
    description = json.loads((live.dir / "cluster.json").read_text())
    del description["home"]
    (live.dir / "cluster.json").write_text(json.dumps(description))
live.binary = FATEWIRE
if CONTROL:
    live.up(), live("down")
sh("cp", "-a", live.dir, backup.dir)
live.up()

if MODE != "mount":
    live.fill("data", "new")
    backup.show("volume", "delete", "data")
    left = live.reads("data")
    verdict(left != {"new": 256}, f"after a command in the backup, the live volume reads as {left}")

need(mounted(), "the live cluster did not mount its volume")
swap("new")
backup.show("up", "--detach")
live("down")
mounted(0 if CONTROL else 10)
live.up()
need(mounted(), "nothing is mounted")
seen = swap("newest")
backup.attempt("down")
need(mounted(60), "the live cluster did not mount its volume again")
kept = swap("last")
verdict((seen, kept) != ("new", "newest"), f"the program read {seen!r} and synced 'newest'; the volume has {kept!r}")
