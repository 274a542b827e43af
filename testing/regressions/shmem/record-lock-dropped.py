#!/usr/bin/env python3
# id: shmem-4
"""Mapping a memfd a second time silently releases the caller's fcntl locks on it, so updates under those locks are lost.
CONTROL=1 uses the first mapping throughout."""

from regressions.shmem.area import scene

scene("record-lock", "updates under a lock were lost")
