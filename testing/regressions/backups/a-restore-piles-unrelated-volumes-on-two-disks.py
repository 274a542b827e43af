"""A backup must restore into a cluster of the shape that it was taken from.

Promise: a restore "works into a new cluster", and a volume shares the pages of one "that is like it, if that one's blades have room"
(docs/backups.md).

Four volumes lie on four disks, which are under two thirds full. They have nothing in common but 4 MiB of zeros that were written at their
start, as in a file that a database has preallocated. They are backed up, and restored into a new cluster. CONTROL=1 writes no zeros.
With MODE=half they have half of their chunks in common."""
# variants: MODE=half

import os

from harness import CONTROL, MIB, MODE, Rack, main, need, own_mounts, sh
from harness.disks import connect

NAMES, DISKS = "abcd", [f"r0-disk{number}" for number in range(4)]


def start():
    rack = Rack("--processors", 1, "--memory", 2, "--storage", 4, "--pipelines", 2)
    rack.up(*rack.shape), rack("down")
    for name in DISKS:
        sh("mount", "--types=tmpfs", "--options=size=160m", "disk", rack.folder(name))
    rack.up_and_accept()
    return rack


def test():
    old, new = start(), start()
    for name in NAMES:
        old("volume", "create", name, "--size", "64MiB")
        disk = connect(old.export(name, "--name", name)[0])
        for at in range(40):
            disk.pwrite(bytes(MIB) if at < (20 if MODE == "half" else 4) and not CONTROL else os.urandom(MIB), at * MIB)
        disk.flush(), disk.shutdown(), old("stop", name)
    used = [100 - 100 * it.f_bavail // it.f_blocks for it in map(os.statvfs, map(old.folder, DISKS))]
    need(max(used) < 67, f"the disks are {used}% full")
    old("backup", old.path("saved"), timeout=200)
    done = new.attempt("restore", old.path("saved"), timeout=200)
    return done.returncode, f"the disks were {used}% full, and restore gave {done.returncode}: {done.stderr.strip()}"


own_mounts()
main(test)
