#!/usr/bin/env python3
# id: pager-K30
# expected to fail: Thousands of shared mappings take seconds.
# timing: it compares the speeds of two runs
"""4,000 shared mappings take many times as long as 4,000 private ones. With CONTROL=1 they are private both times."""

import time

from harness import CONTROL, PagingRack, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("many-shared.c")

        def timed(*arguments):
            began = time.monotonic()
            status, output = finish(rack.run("24MiB", program, *arguments), 15)
            print(f"status {status}: {output}")
            return time.monotonic() - began

        private, second = timed(), timed(*[] if CONTROL else ["shared"])
    return second > 3 * private + 1, f"private mappings took {private:.1f} s, and the second run {second:.1f} s"


main(test)
