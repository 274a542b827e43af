#!/usr/bin/python3
# id: eleventh-2
# variants: BLIND=1
"""An ordinary user's program forbids inspection, and installs a seccomp filter that refuses `clone`. It discards a range whose
last page is locked. The kernel discards all before that page, and fails with EINVAL. Under `run`, the pages that were remote
keep their data. CONTROL=1 leaves out the filter.

With BLIND=1 it has a second thread, and the filter refuses `MADV_COLD`. Nothing can find the place, so the task must end."""

import os
import sys

sys.dont_write_bytecode = True
import shutil

from harness import CONTROL, FATEWIRE, SetUpFailed, sh
from regressions.clients.area import main_with_rack

NOBODY = 65534
BLIND = "BLIND" in os.environ and not CONTROL
PROGRAM = f"""
import ctypes, mmap, struct, threading
c, size = ctypes.CDLL(None), 48 << 20
SET_DUMPABLE, SET_SECCOMP, SET_NO_NEW_PRIVS, FILTER = 4, 22, 38, 2
LOAD, IF_EQUAL, RETURN, CLONE, REFUSE, ALLOW = 0x20, 0x15, 6, 56, 0x50001, 0x7FFF0000
memory = mmap.mmap(-1, size + 4096, mmap.MAP_PRIVATE)
start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
assert c.mlock(ctypes.c_void_p(start + size), 4096) == 0
for at in range(0, size, 4096):
    memory[at] = 1
steps = (LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, CLONE), (RETURN, 0, 0, REFUSE), (RETURN, 0, 0, ALLOW)
if {BLIND}:
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    MADVISE, THIRD_ARGUMENT, COLD = 28, 32, 20
    steps = steps[0], (IF_EQUAL, 0, 3, MADVISE), (LOAD, 0, 0, THIRD_ARGUMENT), (IF_EQUAL, 0, 1, COLD), *steps[2:]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert c.prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert {CONTROL} or c.prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
assert c.prctl(SET_DUMPABLE, 0, 0, 0, 0) == 0
assert c.madvise(ctypes.c_void_p(start), size + 4096, mmap.MADV_DONTNEED) == -1
print(sum(memory[:size:4096]))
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
    if BLIND:
        return done.stdout != "" or "a discard failed partway" not in done.stderr, f"{done.stdout} {done.stderr}"
    return done.stdout != "0\n", f"status {done.returncode}; pages that kept their data: {done.stdout.strip()} {done.stderr}"


main_with_rack(body)
