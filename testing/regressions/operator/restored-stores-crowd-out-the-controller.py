#!/usr/bin/python3
# id: admin-11
"""A volume has many pages of zeros, of which `cp -a` makes holes. Its backup is restored on a disk with 60 MiB to spare.

At `up` the storage blades allocate those holes until the disk is full. The controller's replicas share the disk, and
exit, so the volume cannot even be read. CONTROL=1 restores it on a larger disk.
"""

import shutil

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh

own_mounts()
original = Cluster("original")
original.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
original("volume", "create", "v", "--size", "128MiB")
handle, task = original.open("v")
for n in range(128):
    handle.pwrite(bytes(1 << 20), n << 20)
handle.shutdown()
original("stop", task)
original.fill("v", "flushed")
original("down")

image, disk = ROOT / "image", ROOT / "disk"
disk.mkdir()
sh("truncate", "-s", "600M", image), sh("mkfs.ext4", "-q", "-m", 0, "-b", 4096, image)
sh("mount", "-o", "loop", image, disk)
restored = Cluster("disk/restored")
sh("cp", "-a", "--sparse=always", original.dir, restored.dir)
if not CONTROL:
    sh("fallocate", "-l", shutil.disk_usage(disk).free - (60 << 20), disk / "other")

started = restored.show("up", "--detach", "--wait", "15s").returncode == 0
made = started and all(
    restored.attempt("region", "create", f"r{n}", "--size", "1MiB").returncode == 0 for n in range(100)
)
stopped = sorted({"ctl0", "ctl1", "ctl2"} - set(restored.pids()))
free = shutil.disk_usage(disk).free >> 10
need(made or stopped, "the cluster fails for another reason")
verdict(stopped, f"{stopped or 'no replicas'} have exited, and the disk has {free} KiB free")
