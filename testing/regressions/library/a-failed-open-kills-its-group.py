# id: library-7 at 0ef09670
"""An `open` that fails leaves nothing behind, and a lack of descriptors never costs data.

One process's task has written a taintable region. Another process tries to join its group with 0, 1, 2... free descriptors,
until that succeeds. CONTROL=1 gives it enough at once."""

import os
import resource
import time

from clients import Client
from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 2) as rack:
        rack("region", "create", "out", "--size", "1MiB", "--fate", "tainted")
        worker, joiner = Client(rack), Client(rack)
        worker.must("open worker group=team maps=out", "write worker worker.out 0 7")
        joiner.must("drop nothing")
        used, (_, hard) = len(os.listdir(f"/proc/{joiner.process.pid}/fd")), resource.getrlimit(resource.RLIMIT_NOFILE)
        for free in range(100 if CONTROL else 0, 101):
            resource.prlimit(joiner.process.pid, resource.RLIMIT_NOFILE, (used + free, hard))
            answer = joiner(f"open joiner{free} group=team bare=1")
            time.sleep(0.5)
            if (found := worker("read worker worker.out 0")) != "7":
                return True, f"with {free} free descriptors `open` gave {answer}; the other task got {found}, and its region is {rack.region('out')['state']}"
            if answer == "ok":
                break
        return False, "the group lives"


main(test)
