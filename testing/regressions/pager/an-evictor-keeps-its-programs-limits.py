"""A unified cgroup has its program's limits on processes, devices and time, so the evictor must stay in it. It may leave only while the
cgroup is frozen, when the program's memory must still be evicted."""

import subprocess
import sys

from harness import MIB, PagingRack, cgroup, eventually, expect, main

JOB = """
data = bytearray([1]) * 40_000_000
print(flush=True)
input()
print(data.count(1))
"""
ENTER = """sh -c 'echo $$ > "$0/cgroup.procs" && exec "$@"' "$0" "$@"; :"""


def test():
    with PagingRack() as rack, cgroup() as group:

        def members():
            return len((group / "cgroup.procs").read_text().split())

        def resize(mib):
            rack("resize", "job", "--local", f"{mib}MiB")
            eventually("the job has shrunk", lambda: rack.task("job")["local"]["paged_bytes"] <= mib * MIB)

        command = "sh", "-c", ENTER, group, sys.executable, "-c", JOB
        job = rack.run("32MiB", *command, options=["--name", "job"], stdin=subprocess.PIPE)
        job.stdout.readline()
        resize(24)
        expect("the processes in the cgroup", members(), 2)
        (group / "cgroup.freeze").write_text("1")
        eventually("it is frozen", lambda: "frozen 1" in (group / "cgroup.events").read_text())
        resize(8)
        (group / "cgroup.freeze").write_text("0")
        eventually("the processes in the thawed cgroup", members, 2)
        expect("its answer", job.communicate("\n", timeout=60)[0], "40000000\n")
    return False, "the evictor left only for the freeze"


main(test)
