"""A host of 1 GiB (a cgroup) with a tmpfs, whose largest processes are the memory blades. One service keeps a small log there."""

import os

from harness import CONTROL, MIB, Rack, cgroup, sh, until
from harness.disks import connect, read
from small_host import confine, kills

FILL = """
import os, time
for number in range({mibs}):
    pause = 0.001 if number < 500 else 0.02
    {step}
"""


def fill(step):
    """Has a service repeat the statements in `step`, which write one MiB under `files` and sleep for `pause`."""
    with cgroup("memory") as host, Rack("--storage", 1, "--processors", 1, "--memory", 2) as rack:
        confine(host, 1024, rack, "r0-mem0", "r0-mem1", "r0-proc0")
        (rack.root / "files").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=2G", "none", rack.root / "files")
        try:
            rack("region", "create", "records", "--size", "128MiB", "--tenant", "alice")
            records, data = connect(rack.export("records", "--tenant", "alice")[0]), os.urandom(MIB)
            for offset in range(0, 128 * MIB, MIB):
                records.pwrite(data, offset)
            detach = "run", "--detach", "--local", "32MiB", "--name"
            rack(*detach, "logger", "--", "sh", "-c", "while :; do echo line; sleep 0.02; done > files/log", cwd=rack.root)
            script = FILL.format(mibs=100 if CONTROL else 1024, step=step)
            rack(*detach, "filler", "--", "/usr/bin/python3", "-c", script, cwd=rack.root)
            until("the filler to end", lambda: kills(host) or rack.task("filler")["state"] != "running", 60)
            is_harmed = kills(host) or read(records, MIB) != data or rack.task("logger")["state"] != "running"
            return is_harmed, f"the kernel killed {kills(host)} processes; the filler: {rack.task('filler').get('cause')}"
        finally:
            sh("umount", "--lazy", rack.root / "files")
