# id: outside-7 at 0ef09670
"""A rack runs in a cgroup of 768 MiB, and one tenant's program grows past that. It must be refused, and the other tenant's region must
survive (O57). The trigger is an unrelated mount whose path is not UTF-8. CONTROL=1 has a plain one."""

import os

from harness import CONTROL, MIB, PagingRack, cgroup, main, own_mounts, say, sh, wait
from harness.disks import connect

GROW = "import os; kept = [os.urandom(1 << 20) for _ in range(900)]"


def test():
    with cgroup("memory") as group:
        limit = next(it for it in (group / "memory.limit_in_bytes", group / "memory.max") if it.exists())
        limit.write_text(str(768 * MIB))
        rack = PagingRack("--processors", 1, "--memory", 2, "--storage", 2)
        odd = rack.root / ("cafe" if CONTROL else os.fsdecode(b"caf\xe9"))
        odd.mkdir()
        sh("mount", "-t", "tmpfs", "other", odd)
        try:
            rack.prefix = ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
            rack.up(*rack.shape)
            rack.prefix = []
            rack("region", "create", "kept", "--size", "1MiB", "--tenant", "other")
            disk = connect(rack.export("kept", "--name", "disk", "--tenant", "other")[0])
            disk.pwrite(b"precious", 0)
            disk.shutdown()
            rack("stop", "disk", "--tenant", "other")
            before = rack.pids()
            grower = rack.run("16MiB", "/usr/bin/python3", "-c", GROW)
            wait(lambda: grower.poll() is not None or before.keys() - rack.pids().keys(), 60)
            wait(lambda: grower.poll() is not None, 20)
            grower.kill()
            say(grower.communicate()[0].strip())
            gone = sorted(before.keys() - rack.pids().keys())
            regions = " ".join(rack.attempt("region", "list", "--tenant", "other", timeout=10).stdout.split())
            return gone, f"the kernel killed {gone}; {regions}"
        finally:
            sh("umount", odd)
            rack.close()


own_mounts()
main(test)
