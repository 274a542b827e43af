"""A class with `second_copy = "disk"` keeps the promises of one that has both copies in DRAM.

A program checks its memory after its DRAM blades have died in turn, so that every page has come back from a disk.

MODE=rot: the disk's file is overwritten in part. A scrub repairs it, and the region then outlives its DRAM blade.
MODE=full: the disk fills up. Only new pages are refused, and all that was acknowledged outlives the DRAM blade.
"""
# variants: MODE=rot MODE=full

import os
import subprocess
import sys
from pathlib import Path

from harness import MIB, MODE, Rack, main, need, sh, until
from harness.disks import connect
from harness.namespaces import is_healthy
from small_host import put

DISK, SECRET = "r0-memdisk0", b"a tenant's secret"
PROGRAM = """
import os, sys, zlib
blocks = [bytearray(os.urandom(1 << 20)) for _ in range(48)]
sums = [zlib.crc32(it) for it in blocks]
for line in sys.stdin:
    is_right = sums == [zlib.crc32(it) for it in blocks]
    blocks[:8] = [bytearray(os.urandom(1 << 20)) for _ in range(8)]
    sums[:8] = map(zlib.crc32, blocks[:8])
    print("right" if is_right else "wrong", flush=True)
"""


def file_of(rack):
    """The blade's file, which has no name."""
    descriptors = Path(f"/proc/{rack.pid(DISK)}/fd").iterdir()
    return next(it for it in descriptors if os.readlink(it).startswith(str(rack.folder(DISK))))


def replace(rack, blade):
    epoch = rack.part(blade)["epoch"]
    rack.kill(blade)
    until("its death", lambda: rack.part(blade)["state"] == "dead")
    rack.start(blade)
    until("a whole rack", lambda: rack.part(blade)["epoch"] > epoch and is_healthy(rack.status()), 60)


def program(rack):
    run = rack.argv("run", "--fate", "lean", "--local", "24MiB", "--", sys.executable, "-c", PROGRAM)
    process = rack.launch(*run, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    answers = []
    for blade in [None, "r0-mem0", DISK, "r0-mem0"]:
        if blade:
            replace(rack, blade)
        process.stdin.write("\n")
        answers.append(process.stdout.readline().strip())
    return answers != ["right"] * 4, f"the program said {answers}"


def exported(rack, mib):
    rack("region", "create", "r", "--size", f"{mib}MiB", "--fate", "lean")
    return connect(rack.export("r")[0])


def rot(rack):
    disk, data = exported(rack, 4), (SECRET + os.urandom(15)) * (4 * MIB // 32)
    disk.pwrite(data, 0)
    stored = file_of(rack).read_bytes()
    need(len(stored) == len(data), f"the file has {len(stored)} bytes")
    with file_of(rack).open("r+b") as file:
        file.write(bytes(MIB))
    disk.pwrite(data[:512], 0)
    said = rack("scrub")
    replace(rack, "r0-mem0")
    is_whole = disk.pread(len(data), 0) == data
    return SECRET in stored or not is_whole, f"the file {'shows' if SECRET in stored else 'hides'} the data; {said}"


def full(rack):
    rack.kill(DISK)
    sh("mount", "-t", "tmpfs", "-o", "size=160m", "disk", rack.folder(DISK))
    rack.start(DISK)
    until("a whole rack", lambda: is_healthy(rack.status()))
    disk, blocks = exported(rack, 256), []
    while put(disk, bytes([1]) * MIB, len(blocks) * MIB):
        blocks.append(bytes([1]) * MIB)
    until("the rack to say so", lambda: rack.status()["racks"][0]["short_disks"])
    subprocess.run(["dd", "if=/dev/zero", f"of={rack.folder(DISK)}/ballast", "bs=1M"], stderr=subprocess.DEVNULL, check=False)
    blocks = [os.urandom(MIB) for _ in blocks]
    refused = [at for at, block in enumerate(blocks) if not put(disk, block, at * MIB)]
    rack.kill("r0-mem0")
    lost = [at for at, block in enumerate(blocks) if disk.pread(MIB, at * MIB) != block]
    return len(blocks) < 32 or refused or lost, f"{len(blocks)} MiB fitted; overwrites refused: {refused}; lost: {lost}"


def test():
    with Rack("--memory", 1, "--disk-memory", 1, "--storage", 0, "--processors", 1, "--pipelines", 2) as rack:
        rack.spec('[class.lean]\nextends = "mirrored"\nsecond_copy = "disk"\n')
        return {"rot": rot, "full": full}.get(MODE, program)(rack)


main(test)
