#!/usr/bin/env python3
# id: paging-3
"""An ordinary user's blocked `read` fails with EBADF at an ignored signal, once its process has become non-dumpable.

With CONTROL=1 the process stays dumpable."""

from shmem_helper import CONTROL, NOBODY, Rack, verdict

with Rack() as rack:
    command = [rack.build("undumpable.c"), "control" if CONTROL else "trigger"]
    results = [rack.run(command, timeout=15, local="64MiB", user=NOBODY) for _ in range(3)]
print(*results, sep="\n")
wrong = sum(status != 0 for status, _ in results)
verdict(int(wrong > 0), f"{wrong} of 3 reads of an open pipe failed")
