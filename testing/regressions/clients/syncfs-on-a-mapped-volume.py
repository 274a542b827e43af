#!/usr/bin/python3
# id: access-11
# variants: MODE=sync MODE=sync32 MODE=syncfs32
# both ways: the pager guards mapped files
"""`syncfs` (`sync --file-system FILE`) on a volume under `run --map` succeeds without a flush, and a power cut loses the write.

The power cut is that of clients-3. MODE=sync calls plain `sync`, and the modes with 32 call from a 32-bit program.
CONTROL=1 calls `sync FILE`, which is fsync."""

import fcntl
import os
import signal
import struct
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, sh, wait
from regressions.clients.area import main_with_rack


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
    run = [FATEWIRE, "run", "--local", "64MiB", "--map", "data:file", "--", "sh", "-ec"]
    sh(*run, "printf old > file; sync file")
    sh("sync", "--file-system", disks)
    how = "file" if CONTROL else "" if os.environ.get("MODE") == "sync" else "--file-system file"
    sync = f"sync {how}"
    if not CONTROL and (number := {"sync32": 36, "syncfs32": 344}.get(os.environ.get("MODE"))):
        source = f"_start: mov ${number}, %eax; xor %ebx, %ebx; int $0x80; mov %eax, %ebx; mov $1, %eax; int $0x80\n"
        sh("cc", "-m32", "-static", "-nostdlib", "-xassembler", "-", "-o", "sync32", input=".globl _start; " + source, stdin=None)
        sync = "./sync32 < file"
    writer = subprocess.Popen(
        [*run, f"printf new > file; {sync}; echo written; sleep 60"],
        stdout=subprocess.PIPE,
        text=True,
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
    got = sh(*run, "head -c3 file").stdout
    return got != "new", f"after the power cut the volume holds {got!r}"


main_with_rack(body)
