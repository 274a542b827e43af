#!/usr/bin/env python3
# id: pager-1
"""A program that makes its data PROT_NONE for a moment, and then readable again, finds pages of zeros.

No fault is injected. CONTROL=1 makes the same calls with PROT_READ|PROT_WRITE. It needs Linux 6.16 or later and no swap,
where pages are evicted in batches."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    wrong = runs = 0
    with PagingRack() as rack:
        program = rack.build("protect.c")
        # The race needs the caller to wait for a core, so there are more threads than cores.
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
        for _ in range(5):
            tasks = [rack.run("4MiB", program, 15, "keep" if CONTROL else "none", threads) for threads in (2, 4, 8, 8)]
            for status, output in [finish(task, 90) for task in tasks]:
                print(status, output)
                runs += 1
                wrong += status != 0
                if status not in (0, 99, 123):
                    raise SetUpFailed(f"status {status}: {output}")
            if wrong:
                break
    return wrong > 0, f"{wrong} of {runs} programs read a wrong page, or were ended"


main(test)
