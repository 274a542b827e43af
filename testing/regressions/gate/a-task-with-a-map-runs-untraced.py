#!/usr/bin/env python3
"""A program with a mapped file runs untraced, and its `mmap` and copies of that file are refused all the same. A `sendfile`
between other files, which has it traced, is not cut short by an ignored signal. With CONTROL=1 it maps no file."""

import sys

from harness import CONTROL, finish, main
from regressions.gate.area import GateRack

PROGRAM = r"""
import errno, mmap, os, signal, socket, threading
def refusal(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
def is_traced():
    return "TracerPid:\t0\n" not in open("/proc/self/status").read()
file, other = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("file", "other"))
os.pwrite(file, b"x" * 4096, 0), os.ftruncate(other, 4 << 20)
for kind in mmap.MAP_PRIVATE, mmap.MAP_PRIVATE, mmap.MAP_SHARED:
    print(refusal(mmap.mmap, file, 4096, kind, mmap.PROT_READ))
print(refusal(os.copy_file_range, file, other, 4096), is_traced(), "/file\n" in open("/proc/self/maps").read())

near, far = socket.socketpair()
sender = threading.Thread(target=lambda: (print(os.sendfile(near.fileno(), other, 0, 4 << 20)), near.close()))
sender.start()
far.recv(1)
signal.pthread_kill(sender.ident, signal.SIGURG)
while far.recv(1 << 16):
    pass
print(refusal(os.sendfile, other, file, 0, 4096))
"""


def test():
    with GateRack() as rack:
        rack.fw("region", "create", "data", "--size", "1MiB")
        options = [] if CONTROL else ["--map", "data:file"]
        status, said = finish(rack.run("64MiB", sys.executable, "-c", PROGRAM, options=options), 60)
    mapping, copy = ("None", "None") if CONTROL else ("ENODEV", "EINVAL")
    return (status, said.split()) != (0, [*[mapping] * 3, copy, "False", "False", str(4 << 20), copy]), said


main(test)
