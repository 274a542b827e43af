# id: control-5 at 0ef09670
"""A service that runs within its tenant's quota, with a cap that `resize` has accepted, starts again after a crash.

Two services have 24 MiB each of a quota of 80 MiB. One is resized to `auto`, and its program is killed.
CONTROL=1 resizes it to 32 MiB.
"""

import os
import signal

from harness import CONTROL, Rack, main, until, wait
from old_logs import SMALL


def test():
    with Rack(*SMALL) as rack:
        rack.spec("version = 1\n[class.service]\nrestart = true\n")
        rack("tenant", "set", "alice", "--local", "80MiB")
        for name in "web", "other":
            rack("run", "--tenant", "alice", "--detach", "--fate", "service", "--name", name, "--local", "24MiB", "--", "sleep", 999)
        if rack.attempt("resize", "web", "--tenant", "alice", "--local", "32MiB" if CONTROL else "auto").returncode:
            return False, "the resize was refused"
        first = until("its program", lambda: rack.task("web")["pid"])
        os.kill(first, signal.SIGKILL)
        if wait(lambda: rack.task("web")["pid"] not in (None, first), 15):
            return False, "it started again"
        mend = rack.attempt("resize", "web", "--tenant", "alice", "--local", "24MiB")
        return True, f"{rack.status()['racks'][0]['services_down']}; resizing it back gives: {mend.stderr.strip()}"


main(test)
