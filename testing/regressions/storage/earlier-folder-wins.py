#!/usr/bin/python3
# id: storage-8
"""An earlier copy of ONE blade's folder beats the current mirror, and flushed data is silently replaced.

1. A host goes down with r0-disk0, the active switch and the writer. r0-disk0 had applied some unanswered writes that
   had not reached r0-disk1 yet (it is paused for a quarter of a second). Its folder is backed up while it is stopped.
2. Everything is started again, and the volume becomes `healthy`. A new task writes 8 pages and flushes.
3. `down`; r0-disk0's folder is swapped for the backup; `up`. r0-disk1 has been current all the time.

The backup has the same term and a higher sequence number, so it wins, and is then copied over the mirror.
CONTROL=1 has no writes in flight in step 1."""

import os
import shutil
import signal
import time

from harness import CONTROL, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack, pages


def applied(disk, version):
    return 2048 - sum(map(len, check(disk, 256, 2048, version)))


def lose_a_host(rack, disk, version):
    """Step 1, and the restart. Returns a new handle, and how many more writes the backup has than the volume."""
    switch, writer = (
        rack.active_switch(),
        next(it["pid"] for it in rack.status()["tasks"] if it["name"] == rack.last_export),
    )
    data = pages(256, 2048, version)
    rack.send(signal.SIGSTOP, "r0-disk1")
    if not CONTROL:
        disk.aio_pwrite(data, 256 * PAGE)
    end = time.time() + 0.15
    while time.time() < end:
        disk.poll(10)
    os.kill(writer, signal.SIGKILL)
    rack.kill(switch)
    rack.kill("r0-disk0", sig=signal.SIGTERM)
    time.sleep(0.1)
    rack.send(signal.SIGCONT, "r0-disk1")
    shutil.rmtree(rack.path("backup"), ignore_errors=True)
    shutil.copytree(rack.folder("r0-disk0"), rack.path("backup"))

    time.sleep(1)
    rack.start(switch, "r0-disk0")
    time.sleep(1)
    rack.healthy("v")
    disk = rack.open("v")
    return disk, (rack.root / "backup/pages").read_bytes().count(b"V%010d" % version) - applied(disk, version)


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "16MiB")
    disk = rack.open("v")
    fill(disk, 0, 256)
    disk.flush()
    # When r0-disk1 resumes, the writes in its buffers race with the new switch's claim, and sometimes all of them win.
    for version in range(10, 40):
        disk, ahead = lose_a_host(rack, disk, version)
        say(f"the backup has {ahead} unanswered writes that the volume lacks")
        if ahead > 8 or CONTROL:
            break
    else:
        raise SetUpFailed("r0-disk0 did not get ahead of r0-disk1")
    before = applied(disk, version)
    fill(disk, 0, 8, 2)
    disk.flush()
    say("flushed; the volume is", rack.volume("v")["state"], "and scrub exits", rack.scrub()[0])

    rack.fw("down")
    shutil.rmtree(rack.folder("r0-disk0"))
    shutil.copytree(rack.path("backup"), rack.folder("r0-disk0"))
    rack.up_again()
    rack.healthy("v")
    disk = rack.open("v")
    (failed, lost), appeared = check(disk, 0, 8, 2), applied(disk, version) - before
    say("page 0 is", bytes(disk.pread(25, 0)), "and scrub exits", rack.scrub()[0])
    return bool(lost or appeared > 0), (
        f"{len(lost)} of 8 flushed pages have their old contents, {len(failed)} give an "
        f"error, and {appeared} writes of the dead task have appeared"
    )


main_with_rack(test)
