#!/usr/bin/env python3
# id: paging-3
"""An ordinary user's blocked `read` fails with EBADF at an ignored signal, once its process has become non-dumpable.

With CONTROL=1 the process stays dumpable."""

from harness import CONTROL, NOBODY, finish, verdict
from regressions.shmem.area import SharingRack

with SharingRack() as rack:
    command = [rack.build("undumpable.c"), "control" if CONTROL else "trigger"]
    results = [finish(rack.run("64MiB", *command, user=NOBODY), 15) for _ in range(3)]
print(*results, sep="\n")
wrong = sum(status != 0 for status, _ in results)
verdict(wrong > 0, f"{wrong} of 3 reads of an open pipe failed")
