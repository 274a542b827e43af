"""Under cgroup v2, with the rack in a delegated cgroup as in its systemd unit, a restarting service with `--memory` runs. Another task
with only `--cpu-weight` starts. When the first service then crashes, it must start again. CONTROL=1 gives the second task no weight.

Promise (docs/services.md, docs/sizing.md): a failed service of a restarting class starts again, and `--memory` only tells it a size.
"""
# id: stock-5 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

import os
import signal

from harness import CONTROL, main, until, wait
from swapping import rack_in_a_unit


def test():
    with rack_in_a_unit() as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        start = "run", "--detach", "--local", "16MiB", "--name"
        starts = lambda: rack("logs", "app").count("it has started")
        rack(*start, "app", "--fate", "svc", "--memory", "64MiB", "--", "sh", "-c", "echo it has started; exec sleep 999")
        until("the first start", starts)
        rack(*start, "batch", *([] if CONTROL else ["--cpu-weight", 50]), "--", "sleep", 999)
        os.kill(rack.task("app")["pid"], signal.SIGKILL)
        is_back = wait(lambda: starts() > 1, 6, 0.3)
        log = rack("logs", "app").splitlines()
        return not is_back, f"the service has started {starts()} times, and its log of {len(log)} lines ends with {log[-1]!r}"


main(test)
