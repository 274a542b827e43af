#!/usr/bin/env python3
# id: tracer-k7
# traced only: a network file system rules the gate out
"""K7: eviction goes on after a task has given away a file on NFS, or has got one for direct I/O from a mount that it
cannot see. No NFS is needed: `run` gets a mock of its list of mounts, or of the kernel's file systems. With CONTROL=1
the descriptor arrives from a mount that it sees. SCENE=loses is trace-12."""

import os
from pathlib import Path

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main

# The outer process mounts a file system that `run` does not see.
HIDDEN = 'mount -t tmpfs none hidden && echo > hidden/file && exec "$@"'
MOCKED = 'umount hidden && mount --bind "$0" "$(echo "$1" | sed s/self/$$/)" && shift && exec "$@"'


def test():
    with PagingRack() as rack:
        program, folder = rack.build("handover.c"), rack.root
        (folder / "hidden").mkdir()
        device = folder.stat().st_dev
        nfs = f"9999 1 {os.major(device)}:{os.minor(device)} / /nfs rw - nfs4 server:/ rw\n"
        for name, real, line in [("mounts", "/proc/self/mountinfo", nfs), ("kinds", "/proc/filesystems", "nodev\tnfs4\n")]:
            (folder / name).write_text(Path(real).read_text() + line)
        mounts, kinds = ["mounts", "/proc/self/mountinfo"], ["kinds", "/proc/filesystems"]
        cases = [("gives", "mounts", mounts), ("takes", "hidden/file", kinds), ("takes_late", "hidden/file", mounts)]
        if os.environ.get("SCENE") == "loses":
            cases = [("loses", "mounts", mounts)]
        wrong = []
        for scene, file, mock in [("takes", "hidden/file", mounts)] if CONTROL else cases:
            run = ["unshare", "-m", "sh", "-c", MOCKED, *mock, FATEWIRE, "run", "--local", "8MiB", "--"]
            outer = ["unshare", "-m", "sh", "-c", HIDDEN, "sh", program, scene, file]
            status, output = finish(rack.run(None, *outer, *run, program, scene, file), 60)
            print(scene, status, output.splitlines()[-1:])
            if status not in (0, 1):
                raise SetUpFailed(output)
            wrong += [scene] * status
    return bool(wrong), f"pages were evicted in {wrong}"


main(test)
