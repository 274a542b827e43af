#!/usr/bin/env python3
# id: tracer-k7
# traced only: a network file system rules the gate out
"""K7: eviction goes on after a task has given away a file on NFS, or has got one for direct I/O from a mount that it
cannot see, by a call or through an io_uring. No NFS is needed: `run` gets mocks of its mounts and of the kernel's file systems. With CONTROL=1
the descriptor arrives from a mount that it sees. SCENE=loses is trace-12."""

import os
from pathlib import Path

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main

# The outer process mounts a file system that `run` does not see.
HIDDEN = 'mount -t tmpfs none hidden && echo > hidden/file && exec "$@"'
MOCKED = 'umount hidden && mount --bind kinds /proc/filesystems && mount --bind "$0" /proc/$$/mountinfo && exec "$@"'


def test():
    with PagingRack() as rack:
        program, folder = rack.build("handover.c"), rack.root
        (folder / "hidden").mkdir()
        device = folder.stat().st_dev
        nfs = f"9999 1 {os.major(device)}:{os.minor(device)} / /nfs rw - nfs4 server:/ rw\n"
        # Each case has a file, and says whether `run` sees NFS mounted.
        cases = [(scene, "mounts", True) for scene in ("gives", "gives_by_ring", "polls")]
        cases += [(scene, "hidden/file", False) for scene in ("takes", "takes_plain", "takes_by_ring")]
        cases += [("takes_late", "hidden/file", True), ("gives_after_a_load", "mounts", False)]
        if os.environ.get("SCENE") == "loses":
            cases = [("loses", "mounts", True)]
        wrong = []
        for scene, file, is_seen in [("takes", "hidden/file", True)] if CONTROL else cases:
            (folder / "mounts").write_text(Path("/proc/self/mountinfo").read_text() + nfs * is_seen)
            is_loaded = scene != "gives_after_a_load"
            (folder / "kinds").write_text(Path("/proc/filesystems").read_text() + "nodev\tnfs4\n" * is_loaded)
            run = ["unshare", "-m", "sh", "-c", MOCKED, "mounts", FATEWIRE, "run", "--local", "8MiB", "--"]
            outer = ["unshare", "-m", "sh", "-c", HIDDEN, "sh", program, scene, file]
            status, output = finish(rack.run(None, *outer, *run, program, scene, file), 60)
            print(scene, status, output.splitlines()[-1:])
            if status not in (0, 1):
                raise SetUpFailed(output)
            wrong += [scene] * status
    return bool(wrong), f"these scenes went wrong: {wrong}"


main(test)
