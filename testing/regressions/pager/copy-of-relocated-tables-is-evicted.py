#!/usr/bin/env python3
# id: pager-5
"""A process with one thread finds zeros in a library's relocated tables, which it never discarded.

It frees a block while an order to evict pages of that block is waiting, and allocates. `run` then copies the tables to
those addresses, and the old order takes pages of the copy. The evictor shares its core with a busy loop; no fault is
injected. With CONTROL=1 the block is not freed. It needs two cores."""

import os

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    cores = sorted(os.sched_getaffinity(0))[:4]
    if len(cores) < 2:
        raise SetUpFailed("it needs two cores")
    os.sched_setaffinity(0, cores[:-1])
    wrong = 0
    with PagingRack() as rack:
        program = rack.build("reloc.c")
        library = rack.build("bigtable.c", "-shared", "-fPIC", "-Wl,-z,relro,-z,now", name="libbig.so")
        rack.run(None, "taskset", "-c", cores[-1], "sh", "-c", "while :; do :; done")
        for _ in range(4):
            tasks = [
                rack.run(cap, program, 25, library, 0 if CONTROL else 1, cores[-1])
                for cap in ("1MiB", "1200KiB", "1500KiB")
            ]
            for status, output in [finish(task, 90) for task in tasks]:
                print(f"status {status}: {output}")
                if status not in (0, 99, 123) or "status 0x200" in output:
                    raise SetUpFailed(f"status {status}")
                wrong += output.count("WRONG") or status != 0
            if wrong:
                break
    return wrong > 0, f"{wrong} processes found a library's constant table changed, crashed, or were ended"


main(test)
