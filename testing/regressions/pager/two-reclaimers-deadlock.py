#!/usr/bin/env python3
# id: pager-13
"""A task that forks and pages hangs for ever: two reclaimers and an evictor wait for each other. No fault is injected.

One process pages, while a pool of idle forked workers shares a core with a busy loop, so that their evictors are slow. A task
has hung if no round has ended for 25 s while an evictor waits for a page.
With CONTROL=1 the cap is under 24 MiB, which allows one reclaimer. It needs four cores.
Usage: two-reclaimers-deadlock.py [SECONDS]"""

import glob
import os
import select
import sys
import time
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, main

SECONDS = int((sys.argv[1:] or [60])[0])


def blocked_evictors(pager):
    found = set()
    for path in glob.glob("/proc/[0-9]*/status"):
        try:
            status = Path(path).read_text()
            if (
                f"TracerPid:\t{pager}\n" in status
                and "fatewire-evict" in status
                and "userfault" in Path(path[:-6] + "wchan").read_text()
            ):
                found.add(path)
        except OSError:
            pass
    return found


def test():
    cores = sorted(os.sched_getaffinity(0))[:4]
    if len(cores) < 4:
        raise SetUpFailed("it needs four cores")
    os.sched_setaffinity(0, cores)
    with PagingRack() as rack:
        program, began, rounds = rack.build("workers.c"), time.time(), 0
        rack.run(None, "taskset", "-c", cores[3], "sh", "-c", "while :; do :; done")
        script = f'taskset -c {",".join(map(str, cores[:3]))} "$0" hog {SECONDS} & taskset -c {cores[3]} chrt -b 0 "$0" pool {SECONDS} $1'
        tasks = {
            rack.run("22MiB" if CONTROL else "26MiB", "sh", "-c", script, program, count): began
            for count in (20, 50, 100)
        }
        while tasks:
            ready = select.select([task.stdout for task in tasks], [], [], 1)[0]
            for task in list(tasks):
                if task.stdout in ready:
                    output = os.read(task.stdout.fileno(), 4096).decode()
                    tasks[task], rounds = time.time(), rounds + output.count(".")
                    if "WRONG" in output:
                        return True, output.strip(".\n")
                    if not output:
                        del tasks[task]
                        if task.wait():
                            raise SetUpFailed(f"status {task.returncode}")
                elif time.time() - tasks[task] > 25 and blocked_evictors(task.pid) & (
                    time.sleep(1) or blocked_evictors(task.pid)
                ):
                    return True, "a task made no progress for 25 s, with an evictor waiting for a page"
            if time.time() - began > SECONDS + 120:
                return True, "a task did not end"
    return False, f"no task hung, in {rounds} rounds"


main(test)
