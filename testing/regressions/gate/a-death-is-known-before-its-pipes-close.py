#!/usr/bin/env python3
"""In `producer | consumer`, both of one group, a signal kills the producer while its pager is held up. The consumer sees the
end of its input and exits with 0. It must fail with its group all the same."""

import os
import signal
import time
from pathlib import Path

from harness import SetUpFailed, finish, hold, main, read_proc
from regressions.gate.area import GateRack, wait_for


def test():
    with GateRack() as rack:
        os.mkfifo(Path(rack.root, "pipe"))
        producer, consumer = (
            rack.run("16MiB", "sh", "-c", command, options=["--group", "both"])
            for command in ("exec 3> pipe; echo $$; exec sleep 600", "cat pipe; echo over")
        )
        pid = int(producer.stdout.readline())
        wait_for("its sleep", lambda: read_proc(pid, "syscall").startswith("230 "))
        release = hold(producer.pid)
        try:
            os.kill(pid, signal.SIGKILL)
            if consumer.stdout.readline() != "over\n":
                raise SetUpFailed("the consumer did not see the end of its input")
            # A clean end is recorded well within this time.
            time.sleep(1.5)
        finally:
            release()
        status, output = finish(consumer, 60)
    return status != 123, f"the consumer's status is {status}: {output}"


main(test)
