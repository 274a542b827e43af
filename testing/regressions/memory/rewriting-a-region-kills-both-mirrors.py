# id: memory-3 at 0ef09670
"""One tenant rewrites its region with data that compresses just as well in all, and the kernel kills the memory blades.

Each of two memory blades has a host of 1 GiB to itself (a cgroup), which is four fifths full and not short. In each MiB of
bob's `--spread` region one half compresses and the other does not. He writes the region again with the halves the other way round.
The switch credits each page that shrinks at once, and so refuses nothing, but the blades free those pages only later.
Alice, who does nothing, loses her mirrored region. Refusing bob's writes for space would be fine.

CONTROL=1: he writes it again with the halves as they were.
MODE=one-host: both blades share one host. HOST_MIB and WRITERS change the hosts' size and bob's connections.
"""

import os
import threading
import time

import nbd
from harness import CONTROL, MIB, MODE, Rack, SetUpFailed, cgroup, main, need, say, until
from harness.disks import connect, read
from small_host import confine, is_short, kills, put, used_mib

HOST_MIB, WRITERS = int(os.environ.get("HOST_MIB", "1024")), int(os.environ.get("WRITERS", "4"))
SHAPE = "--memory", 2, "--storage", 1, "--processors", 1, "--pipelines", 4
NOISE, TEXT = os.urandom(MIB // 2), (b"the quick brown fox jumps over the lazy dog\n" * 20000)[: MIB // 2]


def test():
    with cgroup("memory") as one, cgroup("memory") as two, Rack(*SHAPE) as rack:
        hosts = [one, one if MODE == "one-host" else two]
        for number, host in enumerate(hosts):
            confine(host, HOST_MIB, rack, f"r0-mem{number}")
        mib = HOST_MIB * len(set(hosts)) * 78 // 100
        rack("region", "create", "records", "--size", "16MiB", "--tenant", "alice")
        rack("region", "create", "bulk", "--size", f"{mib}MiB", "--tenant", "bob", "--spread")
        records, uri = connect(rack.export("records", "--tenant", "alice")[0]), rack.export("bulk", "--tenant", "bob")[0]
        records.pwrite(NOISE, 0)
        bulk, before, after = connect(uri), NOISE + TEXT, NOISE + TEXT if CONTROL else TEXT + NOISE
        for at in range(mib):
            until("the blades to pack what was written", lambda at=at: put(bulk, before, at * MIB), 20)
        until("the shortage to end", lambda: not is_short(rack), 20)
        time.sleep(3)
        need(not kills(one) + kills(two), "a blade was killed during the first writing")
        say(f"{mib} MiB written; the hosts use {[used_mib(it) for it in hosts]} of {HOST_MIB} MiB")

        refused = []

        def rewrite(part):
            try:
                disk = connect(uri)
                for at in range(part * mib // WRITERS, (part + 1) * mib // WRITERS):
                    if not put(disk, after, at * MIB):
                        refused.append(at)
            except (SetUpFailed, nbd.Error):
                pass

        threads = [threading.Thread(target=rewrite, args=[part], daemon=True) for part in range(WRITERS)]
        began, peak = time.monotonic(), 0
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads) and time.monotonic() < began + 60:
            peak = max(peak, *map(used_mib, hosts))
            time.sleep(0.02)
        say(f"the rewrite ended after {time.monotonic() - began:.1f} s, with {len(refused)} refusals and a peak of {peak} MiB")
        time.sleep(1)
        killed, state = kills(one) + kills(two), rack.region("records")["state"]
        is_intact = read(records, len(NOISE)) == NOISE
        return killed or not is_intact, (
            f"the kernel killed {killed} of 2 memory blades; the other tenant's region is {state}, "
            f"and {'reads back' if is_intact else 'cannot be read'}"
        )


main(test)
