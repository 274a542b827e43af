# id: memory-4 at 0ef09670
"""Short jobs each store 1 MiB in a region that was filled with zeros. None is ever refused, and both memory blades are killed.

No fault is needed. Each of two memory blades has a host of 512 MiB to itself (a cgroup). On a short host every task's
overwrites may grow by 1 MiB beyond its share, even when no room is left, and nothing bounds the sum over tasks.
Refusing the jobs' writes for space would be fine.

CONTROL=1: one task makes all the writes.
"""

import os
import time

import nbd
from harness import CONTROL, MIB, Rack, SetUpFailed, cgroup, main, need, say, until
from harness.disks import connect, read
from small_host import confine, is_short, kills, put, used_mib

HOST_MIB, JOBS = 512, 300


def test():
    with cgroup("memory") as one, cgroup("memory") as two, Rack("--memory", 2, "--storage", 1, "--processors", 1) as rack:
        for number, host in enumerate([one, two]):
            confine(host, HOST_MIB, rack, f"r0-mem{number}")
        rack("region", "create", "archive", "--size", "1GiB", "--tenant", "alice")
        rack("region", "create", "results", "--size", f"{JOBS}MiB", "--tenant", "bob")
        archive = connect(rack.export("archive", "--tenant", "alice")[0])
        results, noise = connect(rack.export("results", "--tenant", "bob")[0]), os.urandom(MIB)
        for disk, data in (results, bytes(MIB)), (archive, noise):
            for at in range(300):
                until("room", lambda disk=disk, data=data, at=at: put(disk, data, at * MIB), 20)
        time.sleep(1)
        until("the shortage to end", lambda: not is_short(rack), 20)
        need(not kills(one) + kills(two), "a blade was killed too early")
        say(f"the hosts use {used_mib(one)} and {used_mib(two)} of {HOST_MIB} MiB, and are not short")

        written = refused = 0
        try:
            while written + refused < JOBS and refused < 20:
                job = written + refused
                if not CONTROL:
                    results = connect(rack.export("results", "--tenant", "bob", "--name", f"job{job}")[0])
                is_taken = put(results, noise, job * MIB)
                written, refused = written + is_taken, refused + (not is_taken)
                if not CONTROL:
                    results.shutdown()
                    rack("stop", f"job{job}", "--tenant", "bob")
        except (SetUpFailed, nbd.Error):
            need(kills(one) + kills(two), "a job failed though no blade was killed")
        time.sleep(1)
        killed, state = kills(one) + kills(two), rack.region("archive")["state"]
        is_intact = read(archive, MIB) == noise
        return killed or not is_intact, (
            f"after {written} writes of 1 MiB and {refused} refusals, the kernel had killed {killed} of 2 memory blades; "
            f"the other tenant's region is {state}, and {'reads back' if is_intact else 'cannot be read'}"
        )


main(test)
