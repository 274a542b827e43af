# id: library-3 at 0ef09670
# variants: MODE=sigterm MODE=stop
"""A job of class `tainted` that is cut off before its `close` must not leave its half-written output healthy.

A library task has written the first of two pages when its processor blade is shut down by `restart --end-tasks`, or by
SIGTERM as when its host shuts down (MODE=sigterm), or when it gets `stop` (MODE=stop). It is given no time: its second write
fails, and it closes with status 1. CONTROL=1 leaves it alone, and it closes with status 1 after the first page."""

import signal
import time

from clients import Client
from harness import CONTROL, MODE, PIPED, Rack, main, wait


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 2) as rack:
        rack("region", "create", "out", "--size", "1MiB", "--fate", "tainted")
        client = Client(rack)
        client.must("open job class=tainted on=r0-proc0 maps=out", "write job job.out 0 7")
        if not CONTROL:
            if MODE == "sigterm":
                rack.signal(signal.SIGTERM, "r0-proc0")
            else:
                rack.launch(*rack.argv(*(["stop", "job"] if MODE else ["restart", "r0-proc0", "--end-tasks"])), **PIPED)
            time.sleep(1)
        has_finished = not CONTROL and client("write job job.out 1 7") == "ok"
        closed = client(f"close job {int(not has_finished)}")
        wait(lambda: rack.region("out")["state"] != "healthy", 3)
        client.must("open reader class=independent on=r0-proc1 maps=out")
        found, job = client("read reader reader.out 0 2"), rack.task("job")
        ending = {key: job.get(key) for key in ("state", "exit_status", "cause")}
        return found == "0 7", f"the next stage read {found[:60]!r} of two pages of 7; `close` gave {closed[:60]!r}, and `status` has {ending}"


main(test)
