#!/usr/bin/python3
"""An ordinary user's threaded program forbids inspection. It discards a hugetlb mapping, ordinary memory and a locked page in
one call, which fails at that page. Under `run`, the ordinary pages that were remote keep their data. They must read as
zeros, or the task must end. CONTROL=1 leaves out the hugetlb mapping."""

import os
import sys

sys.dont_write_bytecode = True
import shutil

from harness import CONTROL, FATEWIRE, SetUpFailed, sh
from regressions.clients.area import main_with_rack

NOBODY = 65534
PROGRAM = f"""
import ctypes, mmap, threading
c, size, huge = ctypes.CDLL(None), 48 << 20, 2 << 20
SET_DUMPABLE, FIXED, NO_RESERVE, HUGETLB = 4, 0x10, 0x4000, 0x40000
memory = mmap.mmap(-1, 2 * huge + size + 4096, mmap.MAP_PRIVATE)
base = ctypes.addressof(ctypes.c_char.from_buffer(memory))
start = -(-base // huge) * huge
flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | FIXED | NO_RESERVE | HUGETLB
assert {CONTROL} or c.mmap(ctypes.c_void_p(start), huge, 3, flags, -1, 0) != -1
assert c.mlock(ctypes.c_void_p(start + huge + size), 4096) == 0
pages = range(start - base + huge, start - base + huge + size, 4096)
for at in pages:
    memory[at] = 1
threading.Thread(target=threading.Event().wait, daemon=True).start()
assert c.prctl(SET_DUMPABLE, 0, 0, 0, 0) == 0
assert c.madvise(ctypes.c_void_p(start), huge + size + 4096, mmap.MADV_DONTNEED) == -1
print(sum(memory[at] for at in pages))
"""


def body(rack):
    rack.up()
    rack.fw("credentials", "--tenant", "alice", "--out", "key")
    os.chown("key", NOBODY, NOBODY)
    shutil.copy(FATEWIRE, "fatewire")
    user = {"user": NOBODY, "group": NOBODY, "env": os.environ | {"FATEWIRE_CREDENTIALS": rack.path("key")}}
    if sh(sys.executable, "-c", PROGRAM, **user).stdout != "0\n":
        raise SetUpFailed("pages keep their data natively")
    done = sh("./fatewire", "run", "--local", "16MiB", "--", sys.executable, "-c", PROGRAM, check=False, **user)
    if done.returncode not in (0, 123):
        raise SetUpFailed(done.stderr)
    has_ended = not CONTROL and done.stdout == "" and "a discard failed partway" in done.stderr
    return not has_ended and done.stdout != "0\n", f"pages that kept their data: {done.stdout.strip()} {done.stderr}"


main_with_rack(body)
