#!/usr/bin/env python3
# id: tenant-5
"""A thread ignores SIGTERM, sends it to its process group, and restores the default. Natively the signal is discarded as
it is sent. Under `run` it is queued for the main thread, and kills the program. CONTROL=1 runs the program natively."""

import sys

sys.dont_write_bytecode = True
import signal

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run(None if CONTROL else "64MiB", rack.build("ignorer.c"), 200), 60)
        if status not in (0, -signal.SIGTERM):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, f"status {status}"


main(test)
