#!/usr/bin/env python3
# id: shmem-7
"""A memfd that was filled through a mapping cannot be executed: fexecve gives ETXTBSY.
CONTROL=1 fills it with write."""

from regressions.shmem.area import scene

scene("exec-memfd", "fexecve failed", may_be_ended=False)
