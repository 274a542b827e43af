#!/usr/bin/python3
# id: storage-1
# variants: HOW=restart HOW=pause FAULT=reads
"""One bit flips in one copy of a flushed page. The OTHER blade, whose copy is good, restarts with its disk intact.
Its catch-up replaces the good page with "corrupt", so the page is gone for good. Nothing is written meanwhile.

HOW=kill (default): kill -9 and `start`.  HOW=restart: `fatewire restart`.  HOW=pause: a pause of 2 s.
FAULT=reads: in place of the flip, r0-disk0's disk fails all reads.
CONTROL=1 leaves out the restart, and the page is then answered from the mirror."""

import os
import signal
import time

from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack

HOW, READS = os.environ.get("HOW", "kill"), os.environ.get("FAULT") == "reads"


def test(rack):
    rack.up(storage=2, disks=rack.fault_disk if READS else None)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    if READS:
        rack.scrub()
        rack.tell("r0-disk0", "reads 0")
    else:
        rack.flip_page("r0-disk0", 77)
    if not CONTROL:
        epoch = rack.part("r0-disk1")["epoch"]
        if HOW == "kill":
            rack.kill("r0-disk1")
            rack.start("r0-disk1")
        elif HOW == "restart":
            say(rack.fw("restart", "r0-disk1").stdout.strip())
        else:
            rack.send(signal.SIGSTOP, "r0-disk1")
            time.sleep(2)
            rack.send(signal.SIGCONT, "r0-disk1")
        if not rack.wait(lambda: rack.part("r0-disk1")["epoch"] > epoch):
            raise SetUpFailed("r0-disk1 did not rejoin")
        rack.wait(lambda: rack.volume("v")["state"] == "healthy")
    say("the volume is", rack.volume("v")["state"])
    failed, wrong = check(disk, 0, 1024)
    return bool(failed or wrong), f"{len(failed)} of 1024 flushed pages cannot be read {failed[:5]}; wrong: {wrong}"


main_with_rack(test)
