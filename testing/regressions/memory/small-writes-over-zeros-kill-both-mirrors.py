# id: memory-2 at 0ef09670
# variants: MODE=ones
"""One tenant scatters small records over a region that it has filled with zeros. The kernel kills both memory blades.

No fault is needed. Each of two memory blades has a host of 1 GiB to itself (a cgroup). Alice keeps 830 MiB there. Bob
writes zeros over his region, as `dd if=/dev/zero` does, which takes no memory once cold. Then he writes 8 bytes to each of
many places. The switch charges each such write about 10 bytes. The blades give it a bundle, which is a whole frame.
Refusing bob's writes for space would be fine.

CONTROL=1: bob leaves out the zeros, so each record fills a hole, and is charged a page.
MODE=one-host: both blades share one host, and alice keeps half as much.
"""

import os
import random
import time

import nbd
from harness import CONTROL, MIB, MODE, PAGE, Rack, SetUpFailed, cgroup, main, need, say, until
from harness.disks import connect, read
from small_host import confine, is_short, kills, put, used_mib

ONES = os.environ.get("MODE") == "ones"  # Whole pages of 0xFF, which are charged nothing.
HOST_MIB, TABLE_MIB, RECORDS = 1024, 16 * 1024, 65_000 if ONES else 150_000


def test():
    with cgroup("memory") as one, cgroup("memory") as two, Rack("--memory", 2, "--storage", 1, "--processors", 1) as rack:
        hosts = [one, one if MODE == "one-host" else two]
        for number, host in enumerate(hosts):
            confine(host, HOST_MIB, rack, f"r0-mem{number}")
        rack("region", "create", "archive", "--size", "1GiB", "--tenant", "alice")
        rack("region", "create", "table", "--size", f"{TABLE_MIB}MiB", "--tenant", "bob")
        archive = connect(rack.export("archive", "--tenant", "alice")[0])
        table = connect(rack.export("table", "--tenant", "bob")[0])
        zeros, noise = bytes(8 * MIB), os.urandom(MIB)
        for at in range(0, 0 if CONTROL else TABLE_MIB * MIB, len(zeros)):
            until("the blades to pack the zeros", lambda at=at: put(table, zeros, at), 20)
        for at in range(415 * len(set(hosts))):
            until("room for alice", lambda at=at: put(archive, noise, at * MIB), 20)
        time.sleep(1)
        until("the shortage to end", lambda: not is_short(rack), 20)
        need(not kills(one) + kills(two), "a blade was killed too early")
        say(f"the hosts use {[used_mib(it) for it in hosts]} of {HOST_MIB} MiB, and are not short")

        places, written, refused = random.Random(1), 0, 0
        try:
            while written < RECORDS and refused < 1000:
                if ONES:
                    is_taken = put(table, b"\xff" * PAGE, (written + refused) % 65536 * 64 * PAGE)
                else:
                    is_taken = put(table, places.randbytes(8), places.randrange(TABLE_MIB * MIB // PAGE) * PAGE)
                written, refused = written + is_taken, refused + (not is_taken)
        except (SetUpFailed, nbd.Error) as error:
            say(error)
        time.sleep(1)
        killed, state = kills(one) + kills(two), rack.region("archive")["state"]
        is_intact = read(archive, MIB) == noise
        return killed or not is_intact, (
            f"after {written} writes of 8 bytes and {refused} refusals, the kernel had killed {killed} of 2 memory blades; "
            f"the other tenant's region is {state}, and {'reads back' if is_intact else 'cannot be read'}"
        )


main(test)
