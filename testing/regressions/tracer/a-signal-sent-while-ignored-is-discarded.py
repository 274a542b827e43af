#!/usr/bin/env python3
"""Another process sends SIGTERM while it is ignored, and a thread then restores the default. Under the tracer the signal is
queued for the main thread, and kills the program. CONTROL=1 runs the program natively."""

import signal

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run(None if CONTROL else "64MiB", rack.build("unignorer.c"), 300), 120)
        if status not in (0, -signal.SIGTERM):
            raise SetUpFailed(f"status {status}: {output}")
        return status != 0, f"status {status}"


main(test)
