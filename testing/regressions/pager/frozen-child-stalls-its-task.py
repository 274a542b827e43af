#!/usr/bin/env python3
# variants: HIERARCHY=freezer
"""A shell freezes one idle job's cgroup, as `runc pause` does, and then sorts a list. The job's evictor is frozen too, and
the sort waits for it. HIERARCHY=freezer uses the first version's, if it is mounted. CONTROL=1 freezes nothing."""

import os
import subprocess
import sys

from harness import CONTROL, PagingRack, SetUpFailed, cgroup, main

JOB = "import time; data = bytearray([1]) * 60_000_000; open('ready', 'w'); time.sleep(99)"
SHELL = f"""
sh -c 'echo $$ > "$0/cgroup.procs" && exec "$@"' "$0" {sys.executable} -c "{JOB}" > /dev/null 2>&1 &
until [ -e ready ]; do sleep 0.05; done
{CONTROL and "true" or "false"} || if [ -e "$0/freezer.state" ]; then echo FROZEN > "$0/freezer.state"; else echo 1 > "$0/cgroup.freeze"; fi
{sys.executable} -c 'sorted(range(1_000_000))' && echo sorted
[ ! -e "$0/freezer.state" ] || echo THAWED > "$0/freezer.state"
kill -KILL $!
"""


def test():
    with PagingRack() as rack, cgroup(os.environ.get("HIERARCHY")) as group:
        process = rack.run("48MiB", "sh", "-c", SHELL, group)
        try:
            output = process.communicate(timeout=60)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return True, "the sort has not ended after 60 s"
    if output != "sorted\n":
        raise SetUpFailed(output)
    return False, "the sort ended"


main(test)
