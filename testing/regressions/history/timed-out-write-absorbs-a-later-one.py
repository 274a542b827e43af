#!/usr/bin/python3
# id: record-3
# variants: BLADES=1
"""A region's memory blades are paused under a class with a long `silence`, until a write has ended with EIO. Another
export then writes the same pages. That write is acknowledged when the blades resume, and the pages hold the failed one.

With BLADES=1 only one blade is paused, which makes it a race. With CONTROL=1 one export makes both writes."""

import os
import signal
import threading
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, timed
from regressions.history.area import FaultyRack

PAGES = 200
BYTES = PAGES * 4096


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('[class.mirrored]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
        rack("region", "create", "board", "--size", "8MiB")
        first = connect(rack.export("board")[0])
        second = first if CONTROL else connect(rack.export("board")[0])
        for client in first, second:
            client.pwrite(b"0" * BYTES, 0)
        pids, outcome = [rack.part(f"r0-mem{n}")["pid"] for n in range(int(os.environ.get("BLADES", "2")))], []
        later = threading.Thread(target=lambda: outcome.extend(timed(lambda: second.pwrite(b"B" * BYTES, 0))))
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            waited, error = timed(lambda: first.pwrite(b"A" * BYTES, 0))
            if not error:
                raise SetUpFailed("the first write did not time out")
            later.start()
            time.sleep(1)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        later.join()
        if outcome[1]:
            raise SetUpFailed(f"the second write failed: {outcome[1]}")
        wrong = PAGES - second.pread(BYTES, 0).count(b"B") // 4096
        return wrong > 0, f"A failed after {waited:.0f} s; B then succeeded, and {wrong} of {PAGES} pages lack it"


main(scene)
