# id: backup-18 at 0ef09670
"""Deleting one clone does not stall other tenants' volumes, or get their blades declared dead.

A build farm has 2,000 clones of one volume. One of them writes 1 GiB, another clone is made, and the first is deleted. Meanwhile
another tenant writes and flushes one page, again and again. The stall grows with the clones times the data, so 100 clones and
20 GiB should do the same. With CLONES=3600 that tenant's flush fails with EIO after 30 s.
CONTROL=1 has 2,000 volumes that are not clones.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, MIB
from harness.disks import timed
from regressions.storage.area import fill, main_with_rack, page

CLONES, MIBS = int(os.environ.get("CLONES", "2000")), int(os.environ.get("MIBS", "1024"))


def test(rack):
    def make(name, source):
        rack("volume", *(("create", name, "--size", "1GiB") if CONTROL else ("clone", source, name)))

    def make_chain(chain):
        for number in range(CLONES // 8):
            make(f"job{chain}.{number}", f"job{chain}.0" if number else "base")

    def bystand():
        while not is_over.is_set() and not (waits and waits[-1][1]):
            waits.append(timed(lambda: (other.pwrite(page(1), 0), other.flush())))

    rack.up("--blade-size", "4TiB")
    rack("volume", "create", "base", "--size", "1GiB")
    rack("volume", "create", "other", "--size", "16MiB", "--tenant", "bob")
    base = rack.open("base")
    fill(base, 0, 256)
    base.flush()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(make_chain, range(8)))

    job, block = rack.open("job0.1"), os.urandom(MIB)
    for number in range(MIBS):
        job.pwrite(block, number * MIB)
    job.flush()
    job.shutdown()
    rack("stop", rack.last_export)
    make("next", "base")

    other, waits, is_over = rack.open("other", more=("--tenant", "bob")), [], threading.Event()
    bystander = threading.Thread(target=bystand)
    bystander.start()
    rack("volume", "delete", "job0.1")
    time.sleep(10)
    is_over.set()
    bystander.join()
    deaths = [it["cause"] for it in rack.events() if it["event"] == "declared" and "storage" in it["cause"]]
    longest = max(seconds for seconds, _ in waits)
    return longest > 5 or deaths, f"the other tenant's longest write took {longest:.1f} s; its error: {waits[-1][1]}; deaths: {deaths}"


main_with_rack(test, 118)
