"""A disk-memory blade whose disk fails a writeback stops without waiting for another write, and its copies are rebuilt.

A region with `second_copy = "disk"` takes 1 MiB just as its thinly provisioned disk runs out, and is then only read. The kernel drops its
cache, and the DRAM blade crashes. MODE=write writes one more page after the error. CONTROL=1 leaves the disk sound.
"""
# id: record-1 at 27a980e6

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, MIB, MODE, Rack, main, own_mounts, sh, until, wait
from harness.disks import connect, read
from harness.namespaces import is_healthy

DISK = "r0-memdisk0"


def give_thin_disk(rack):
    """Returns the pool's folder."""
    pool = rack.root / "pool"
    pool.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=64m", "pool", pool)
    sh("truncate", "-s", "512M", pool / "disk")
    sh("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0,nodiscard", pool / "disk")
    sh("fallocate", "-l", "2M", pool / "disk")
    rack.kill(DISK)
    sh("mount", "-o", "loop", pool / "disk", rack.folder(DISK))
    rack.start(DISK)
    until("a whole rack", lambda: is_healthy(rack.status()))
    return pool


def drop_cache(rack):
    """Does to the blade's one file what a need for memory does."""
    if pid := rack.pid(DISK):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            if os.path.realpath(link).startswith(str(rack.folder(DISK))):
                with link.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test():
    with Rack("--memory", 2, "--disk-memory", 2, "--storage", 0, "--processors", 1, "--pipelines", 2) as rack:
        rack.spec('[class.lean]\nextends = "mirrored"\nsecond_copy = "disk"\n')
        pool = give_thin_disk(rack)
        rack("region", "create", "r", "--size", "8MiB", "--fate", "lean", "--on", f"r0-mem0,{DISK}")
        disk, data = connect(rack.export("r")[0]), os.urandom(MIB)
        disk.pwrite(data, 4 * MIB)
        time.sleep(1)
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={pool}/ballast", "bs=1M"], stderr=subprocess.DEVNULL, check=False)
        disk.pwrite(data, 0)
        if MODE == "write":
            time.sleep(1)
            disk.pwrite(data[:4096], 0)
        has_left = wait(lambda: DISK not in rack.region("r")["blades"] and rack.region("r")["state"] == "healthy", 20)
        states = f"{DISK} was {rack.part(DISK)['state']} and the region {rack.region('r')['state']}"
        drop_cache(rack)
        rack.kill("r0-mem0")
        lost = sum(read(disk, 4096, at) != data[at : at + 4096] for at in range(0, MIB, 4096))
        when = "once the copy had left" if has_left else "20 s after the write"
        return lost, f"{when}, {states}; after one blade's crash, {lost} of 256 acknowledged pages were lost"


own_mounts()
main(test)
