"""The copies that `restart` moves leave a reserve on each disk, so that a running service can go on writing.

Three storage blades have disks of 400 MiB. A service appends to a volume that has 40 MiB of files and 14 snapshots, each of which is
written out in full when it moves. MODE=crash kills the blade instead. CONTROL=1 takes no snapshot.
"""
# id: ops-13 at 27a980e6
# variants: MODE=crash

import os
import sys

from harness import CONTROL, MODE, PIPED, Rack, main, own_mounts, say, sh, until, wait

own_mounts()
SHAPE = "--processors", 2, "--memory", 2, "--storage", 3, "--pipelines", 2
DISKS = "r0-disk0", "r0-disk1", "r0-disk2"
# It appends at most 24 MiB, at 3 MiB a second or less.
SERVICE = """
import os, sys, time
with open(sys.argv[1] + "/table", "wb") as table:
    table.write(os.urandom(40 << 20))
    os.fsync(table.fileno())
print("ready", flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.01)
log = os.open(sys.argv[1] + "/log", os.O_WRONLY | os.O_CREAT)
for _ in range(1536):
    os.write(log, os.urandom(16384))
    os.fsync(log)
    time.sleep(0.005)
print("written", flush=True)
time.sleep(600)
"""


def test():
    with Rack(*SHAPE) as rack:
        rack("down")
        for name in DISKS:
            sh("truncate", "--size", "400M", image := rack.root / f"{name}.img")
            sh("mkfs.ext4", "-q", "-m0", image)
            sh("mount", "-o", "loop", image, rack.folder(name))
        rack.up_again()
        used = lambda: [100 - 100 * it.f_bavail // it.f_blocks for it in map(os.statvfs, map(rack.folder, DISKS))]
        folder, go = rack.root / "db", rack.root / "go"
        rack("volume", "create", "db", "--size", "256MiB", "--on", "r0-disk0,r0-disk1")
        options = "--detach", "--name", "db", "--local", "64MiB", "--volume", f"db:{folder}"
        rack("run", *options, "--", sys.executable, "-c", SERVICE, folder, go)
        until("its table", lambda: "ready" in rack("logs", "db"))
        for day in range(0 if CONTROL else 14):
            rack("volume", "snapshot", f"db@day{day}")

        before = used()
        if MODE == "crash":
            rack.kill("r0-disk0")
            until("the rebuild", lambda: "r0-disk2" in rack.volume("db")["blades"], 30, 0.01)
        else:
            rack.launch(*rack.argv("restart", "r0-disk0"), **PIPED)
        go.touch()
        wait(lambda: rack.task("db")["state"] != "running" or "written" in rack("logs", "db"), 80, 0.2)
        say(rack("logs", "db").splitlines()[-1])
        task = rack.task("db")
        return task["state"] != "running", f"the disks were {before}% full and are {used()}%; the task is {task['state']}: {task['cause']}"


main(test)
