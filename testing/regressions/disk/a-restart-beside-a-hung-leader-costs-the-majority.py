"""`restart` refuses a controller replica that the majority cannot spare (docs/cluster.md, O6). One bad disk does not stop the
controller: "Commits wait for a majority's disks" (docs/controller.md), and service resumes by itself (promise 10).

The disk of the controller's leader hangs, and commands go on through the two followers' disks. The operator restarts a follower, whose
disk takes 10 ms, up to twelve times. The leader must not take that follower's vote away, since each commit would then need the hung disk.

CONTROL=1 leaves the leader's disk sound. MODE=crash kills and starts the follower, on a quick disk.
"""
# id: disk-5 at 27a980e6
# variants: MODE=crash

import time

from bad_disks import DiskRack, fill, page
from harness import CONTROL, MODE, main, own_mounts, say, wait
from harness.disks import connect, write


def can_commit(rack):
    return not rack.attempt("region", "create", f"r{time.monotonic_ns()}", "--size", "1MiB").returncode


def test():
    with DiskRack("--memory", 3, "--storage", 0) as rack:
        rack.give_disks("ctl0", "ctl1", "ctl2")
        rack("region", "create", "r", "--size", "8MiB", "--on", "r0-mem0,r0-mem1")
        disk = connect(rack.export("r")[0])
        fill(disk, 256)
        time.sleep(4)
        roles = [line.split() for line in rack("controller", "list").splitlines()]
        leader, follower = (next(it[0] for it in roles if role in it) for role in ("leader", "follower"))
        if not CONTROL:
            rack.tell(leader, "hang 90")
        rack("region", "create", "before", "--size", "1MiB")
        say(rack("status").splitlines()[0])
        if MODE != "crash":
            rack.tell(follower, "slow 10000")
        for count in range(1, 2 if MODE == "crash" else 13):
            if MODE == "crash":
                rack.kill(follower)
                time.sleep(2)
            step = rack.attempt("start" if MODE == "crash" else "restart", follower, timeout=15)
            if not (commits := wait(lambda: can_commit(rack), 20)) or step.returncode:
                break
        say(f"after {count} restarts:")
        say(rack.attempt("controller", "list").stdout)
        rack.kill("r0-mem0")
        written = write(disk, page(0, 1), 0, 15)
        return not (commits and written), f"a command committed within 20 s: {bool(commits)}; a write after one blade's crash was answered within 15 s: {bool(written)}"


own_mounts()
main(test)
