#!/usr/bin/env python3
# id: guest-6
# expected to fail: Under a hard `ulimit -t`, the kernel kills a `run` that lacks `CAP_SYS_RESOURCE` once the pager itself has used that much time.
"""A job has `ulimit -t 1`, and each of its processes stays far below that. The kernel kills `run` for its own
processor time, and the program with it. With CONTROL=1 the limit is 100 s. With PRIVILEGED=1 `run` keeps any
CAP_SYS_RESOURCE that the script has, and the bug must not show."""

import os
import signal
import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

# Brief children keep the pager busy until it has used twice the limit.
PROGRAM = """
import os
def pager_seconds():
    fields = open(f"/proc/{os.getppid()}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
while pager_seconds() < 2:
    assert sum(os.times()[:2]) < 0.8, "the program itself is near the limit"
    if not os.fork():
        os._exit(not b"x" * (48 << 20))
    os.wait()
"""


def test():
    with PagingRack() as rack:
        rack.wrapper = ["prlimit", f"--cpu={100 if CONTROL else 1}"]
        rack.wrapper += [] if "PRIVILEGED" in os.environ else ["setpriv", "--bounding-set=-sys_resource"]
        status, output = finish(rack.run("32MiB", sys.executable, "-c", PROGRAM), 60)
    if status not in (0, -signal.SIGKILL):
        raise SetUpFailed(f"status {status}: {output}")
    return status != 0, f"the job ended with the status {status}"


main(test)
