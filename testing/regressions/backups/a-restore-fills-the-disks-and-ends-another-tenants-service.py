"""The restore of a volume and its snapshots must not fill disks that hold them easily, and so end another tenant's task.

The disks have 400 MiB, and the volume has 40 MiB of data and 12 snapshots. CONTROL=1 takes no snapshot."""

import os
import sys

from harness import CONTROL, MIB, Rack, main, own_mounts, say, sh, until, wait
from harness.disks import connect

own_mounts()
DISKS = "r0-disk0", "r0-disk1"
# It appends at most 48 MiB.
SERVICE = """
import os, sys, time
log = os.open("data/log", os.O_WRONLY | os.O_CREAT)
print("ready", flush=True)
for _ in range(12288):
    os.write(log, os.urandom(4096))
    os.fsync(log)
time.sleep(600)
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("down")
        for name in DISKS:
            sh("truncate", "--size", "400M", image := rack.root / f"{name}.img")
            sh("mkfs.ext4", "-q", "-m0", image)
            sh("mount", "-o", "loop", image, rack.folder(name))
        rack.up_again()
        rack("volume", "create", "db", "--size", "64MiB", "--tenant", "ann")
        disk = connect(rack.export("db", "--tenant", "ann", "--name", "filler")[0])
        for at in range(40):
            disk.pwrite(os.urandom(MIB), at * MIB)
        del disk
        rack("stop", "filler", "--tenant", "ann")
        for day in range(0 if CONTROL else 12):
            rack("volume", "snapshot", f"db@day{day}", "--tenant", "ann")
        rack("backup", rack.root / "saved")
        rack("volume", "create", "data", "--size", "128MiB")
        options = "--detach", "--name", "shop", "--local", "64MiB", "--volume", "data:data"
        rack("run", *options, "--", sys.executable, "-c", SERVICE, cwd=rack.root)
        until("its start", lambda: "ready" in rack("logs", "shop"))
        used = [100 - 100 * it.f_bavail // it.f_blocks for it in map(os.statvfs, map(rack.folder, DISKS))]
        done = rack.attempt("restore", rack.root / "saved", "--only", "ann", timeout=120)
        say(done.stderr)
        wait(lambda: rack.task("shop")["state"] != "running", 3)
        task = rack.task("shop")
        return task["state"] != "running", f"the disks were {used}% full, restore gave {done.returncode}, and the task is {task['state']}: {task['cause']}"


main(test)
