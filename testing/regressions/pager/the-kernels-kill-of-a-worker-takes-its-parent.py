# expected to fail: When a memory cgroup that is smaller than the cap has the kernel kill a paged worker, the kernel can kill its parent or `run` too, or the task can crawl or hang.
# race: the pager must be filling a page of the worker as that is killed
"""Eighty workers in turn outgrow a memory cgroup of 128 MiB, under a cap that is larger. Natively the kernel kills each, and
their parent goes on. `run` is in the cgroup, or with INSIDE=program only its program is, as a container's would be.
CONTROL=1 runs the program natively."""

import os
import sys

from harness import CONTROL, PagingRack, cgroup, finish, main, need

PROGRAM = """
import os
for nth in range(80):
    if not (worker := os.fork()):
        data = []
        while True:
            data.append(b"1" * 65536)
    os.waitpid(worker, 0)
    print(nth, flush=True)
"""


def test():
    with PagingRack() as rack, cgroup("memory") as group:
        limits = [file for file in (group / "memory.limit_in_bytes", group / "memory.max") if file.exists()]
        need(limits, "a new cgroup has no memory controller here")[0].write_text("128M")
        enter, inner = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(group)], []
        (inner if CONTROL or os.environ.get("INSIDE") else rack.wrapper).extend(enter)
        status, output = finish(rack.run(None if CONTROL else "256MiB", *inner, sys.executable, "-c", PROGRAM), 50)
    need(status in (0, -9, 123, None), f"status {status}: {output}")
    return status != 0, f"the parent ended with status {status}, after {len(output.split())} workers had been killed"


main(test)
