#!/usr/bin/env python3
# id: pager-11, K9
"""Known bug K9, shown: a write through /proc/self/mem to a file that is mapped over a run that is being evicted is lost.

The evictor shares its core with a busy loop. With CONTROL=1 the file is mapped elsewhere. It needs two cores."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    *cores, busy = sorted(os.sched_getaffinity(0))[:4]
    if not cores:
        raise SetUpFailed("it needs two cores")
    os.sched_setaffinity(0, cores)
    wrong = 0
    with PagingRack() as rack:
        command = ["taskset", "-c", busy, "chrt", "-b", 0, rack.build("patch.c"), 25, 0 if CONTROL else 1, *cores]
        rack.run(None, "taskset", "-c", busy, "sh", "-c", "while :; do :; done")
        for _ in range(4):
            for status, output in [finish(task, 90) for task in [rack.run("1MiB", *command) for _ in range(3)]]:
                print(f"status {status}: {output}")
                if status not in (0, 99, 123):
                    raise SetUpFailed(f"status {status}")
                wrong += output.count("WRONG") or status != 0
            if wrong:
                break
    return wrong > 0, f"{wrong} writes that had succeeded were lost, or ended their task"


main(test)
