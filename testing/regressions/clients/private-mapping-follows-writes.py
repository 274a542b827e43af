#!/usr/bin/python3
# id: access-7
# both ways: the pager guards mapped files
"""A private `mmap` of a mapped file follows later writes. It must be refused with ENODEV, as docs/storage.md says.

CONTROL=1 leaves the later write out."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack

PROGRAM = r"""
import errno, mmap, os, sys
fd = os.open("file", os.O_RDWR)
os.pwrite(fd, b"old", 0)
try:
    copy = mmap.mmap(fd, os.fstat(fd).st_size, mmap.MAP_PRIVATE, mmap.PROT_READ)
except OSError as error:
    print(errno.errorcode[error.errno])
    sys.exit()
before = copy[:3]
if sys.argv[1] == "0":
    os.pwrite(fd, b"new", 0)
print(before.decode(), copy[:3].decode())
"""


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "1MiB")
    seen = rack.fw(
        "run", "--local", "64MiB", "--map", "data:file", "--", sys.executable, "-c", PROGRAM, int(CONTROL)
    ).stdout.split()
    return seen != ["ENODEV"] and (not CONTROL or seen != ["old", "old"]), f"the mapping gave {seen}"


main_with_rack(body)
