#!/usr/bin/env python3
# id: pager-12
"""shmat(SHM_REMAP) over used private memory is not followed. A private file mapping that later takes those addresses, and
is written and made read-only, goes back to the file's bytes. With CONTROL=1 the block is unmapped before shmat."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = [rack.build("segment.c"), *(["unmapped"] if CONTROL else [])]
        if finish(rack.run(None, *command), 20)[0] != 0:
            raise SetUpFailed("it fails natively")
        results = [finish(rack.run("4MiB", *command), 30) for _ in range(3)]
        print(*results, sep="\n")
        if any(status not in (0, 99, 123) for status, _ in results):
            raise SetUpFailed("a program did not run")
    wrong = sum(status != 0 for status, _ in results)
    return wrong > 0, f"{wrong} of 3 programs lost what they had written, or were ended"


main(test)
