#!/usr/bin/python3
# id: clients-3
# variants: MODE=syncfs
"""O_SYNC, O_DSYNC and RWF_DSYNC writes to a volume under `run --map` return without a flush, and a power cut loses them.

The storage blades' folders lie on an ext4 image of their own. A power cut is that file system shut down without
flushing (FS_IOC_SHUTDOWN) while the blades are stopped and then killed. CONTROL=1 calls fdatasync after each write.
MODE=syncfs makes plain writes, and then runs `sync --file-system`."""

import fcntl
import os
import signal
import struct
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, say, sh, wait
from regressions.clients.area import main_with_rack

WRITER = r"""
import os, sys, time
control, syncfs = sys.argv[1] == "1", os.environ.get("MODE") == "syncfs"
for page, (flags, rwf) in enumerate([(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_DSYNC), (os.O_DSYNC | os.O_DIRECT, 0)]):
    if syncfs:
        flags = rwf = 0
    fd = os.open("file", os.O_WRONLY | flags)
    assert os.pwritev(fd, [b"NEW!" * 1024], page * 4096, rwf) == 4096
    if control:
        os.fdatasync(fd)
if syncfs:
    assert os.system("sync --file-system file") == 0
print("written", flush=True)
time.sleep(60)
"""
WAYS = ["O_SYNC", "O_DSYNC", "RWF_DSYNC", "O_DSYNC|O_DIRECT"]


def body(rack):
    image, disks = rack.path("disks.img"), rack.path("disks")
    sh("truncate", "-s", "1G", image)
    sh("mkfs.ext4", "-q", image)
    os.mkdir(disks)
    sh("mount", "-o", "loop", image, disks)
    rack.up()
    rack.fw("down")
    for blade in ("r0-disk0", "r0-disk1"):
        sh("mv", f"{rack.dir}/parts/{blade}", disks)
        os.symlink(f"{disks}/{blade}", f"{rack.dir}/parts/{blade}")
    rack.up_again()
    rack.fw("volume", "create", "data", "--size", "1MiB")
    run = [FATEWIRE, "run", "--local", "64MiB", "--map", "data:file", "--", sys.executable, "-c"]
    sh(*run, "import os; fd = os.open('file', os.O_WRONLY); os.write(fd, b'old.' * 4096); os.fsync(fd)")
    sh("sync", "--file-system", disks)
    writer = subprocess.Popen(
        [*run, WRITER, "1" if CONTROL else "0"], stdout=subprocess.PIPE, stdin=subprocess.DEVNULL, text=True
    )
    if writer.stdout.readline() != "written\n":
        raise SetUpFailed("the writer failed")
    rack.signal(signal.SIGSTOP, "r0-disk0", "r0-disk1")
    root = os.open(disks, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))
    os.close(root)
    rack.crash("r0-disk0", "r0-disk1")
    wait(lambda: sh("umount", disks, check=False).returncode == 0, 3) or sh("umount", "--lazy", disks)
    sh("cp", "--sparse=always", image, image + ".after")
    sh("mount", "-o", "loop", image + ".after", disks)
    rack.start("r0-disk0", "r0-disk1")
    got = sh(
        *run,
        "import os; fd = os.open('file', os.O_RDONLY); print(*(os.pread(fd, 4, n * 4096).decode() for n in range(4)))",
    ).stdout.split()
    say(dict(zip(WAYS, got)))
    lost = [way for way, text in zip(WAYS, got) if text != "NEW!"]
    return bool(
        lost
    ), f"the power cut undid the writes made with {lost}" if lost else "every synchronous write survived"


main_with_rack(body)
