#!/usr/bin/python3
# id: storage-4
# variants: HOW=quick
"""A volume stays unavailable for good although a blade runs with a whole, current copy.

Nothing is written after the flush. r0-disk1 is away for 6 s, so a rebuild on r0-disk2 starts. r0-disk1 returns with
its disk intact. During the rebuild r0-disk0 loses its disk. The copy that was kept on r0-disk1 is never asked.

HOW=quick: r0-disk1 returns at once, so it is the rebuild's target itself.
CONTROL=1 lets r0-disk0 come back with its disk."""

import os
import shutil
import signal
import time

import nbd
from harness import CONTROL, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack

QUICK = os.environ.get("HOW") == "quick"


def test(rack):
    rack.up(storage=3)
    rack.spec('[class.slow]\nrebuild_rate = "1MiB"\n')  # stands in for a large volume
    rack.fw("volume", "create", "v", "--size", "16MiB", "--fate", "slow", "--on", "r0-disk0,r0-disk1")
    disk = rack.open("v")
    fill(disk, 0, 4096)
    disk.flush()
    rack.kill("r0-disk1")
    if QUICK:
        rack.start("r0-disk1")
        # The catch-up only compares pages, which is quick for a small volume, so hold it up.
        rack.send(signal.SIGSTOP, "r0-disk0")
    else:
        if not rack.wait(lambda: rack.volume("v")["extents"][0]["rebuilt_pages"] > 0):
            raise SetUpFailed("no rebuild started")
        rack.start("r0-disk1")
        time.sleep(1)
    say("before the second fault:", rack.volume("v")["extents"])
    rack.kill("r0-disk0")
    if not CONTROL:
        shutil.rmtree(rack.folder("r0-disk0"))
    rack.start("r0-disk0")
    try:
        disk.pread(PAGE, 0)
    except nbd.Error as error:
        volume = rack.volume("v")
        intact = len(rack.find("r0-disk1", b"PAGE"))
        return True, (
            f"{volume['state']} after 30 s ({volume['cause']}), while r0-disk1 is "
            f"{rack.part('r0-disk1')['state']} with {intact} of 4096 pages: {error}"
        )
    failed, wrong = check(disk, 0, 4096)
    return bool(failed or wrong), f"unreadable: {len(failed)}, wrong: {len(wrong)}"


main_with_rack(test)
