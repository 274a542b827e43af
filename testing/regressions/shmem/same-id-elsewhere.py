#!/usr/bin/env python3
# id: shmem-19
"""MADV_REMOVE on a segment in another IPC namespace erases the remote pages of a paged segment that has the same id.
The script enters a fresh IPC namespace, as in a container, so that both ids are 0. CONTROL=1 gives the child's segment another id."""

import ctypes

from harness import SetUpFailed
from regressions.shmem.area import scene


def fresh_namespace():
    if ctypes.CDLL(None).unshare(0x08000000):
        raise SetUpFailed("unshare(CLONE_NEWIPC) failed")


fresh_namespace()
scene("same-id", "the parent's segment was erased", runs=2, preexec_fn=fresh_namespace)
