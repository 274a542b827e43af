"""A disk-memory blade whose disk fails a write stops, and its copies are rebuilt (docs/memory.md, "A disk that fails a write").
An acknowledged write is on every live copy, and survives one memory blade's crash (promise 1).

A region with `second_copy = "disk"` takes 1 MiB just as its disk begins to fail writes, and is then only read. The disk is a thinly
provisioned one whose pool has run out. The blade's own `fdatasync` gets the error, but the blade stays `live` and the region
`healthy`, with nothing in `events` or the log, although a sound disk-memory blade is spare. The kernel has marked the pages clean, so
it drops them when it wants the memory. The DRAM blade's crash then loses them.

Cause (read, and confirmed by MODE=write): `SwapFile::tidy` (crates/host/memory/src/disk/file.rs:226) only stores the error in
`failure`, and only `SwapFile::write` (line 147) looks there. So the blade stops at its next write, however far off that is.

CONTROL=1 leaves the disk sound. MODE=write writes one more page after the error, which does stop the blade.
"""
# id: record-1 at 27a980e6
# expected to fail: A disk-memory blade whose writeback fails stays `live`, and its region `healthy`. Once the kernel drops the cache, the DRAM blade's crash loses all 256 acknowledged pages.
# loss: lost data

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
