#!/usr/bin/python3
# id: guest-5
# variants: AFTER=4099 WRAPS=1 THREAD=1
"""An ordinary user's program forbids inspection, and discards a range whose last page is locked. The kernel discards all
before that page, and fails with EINVAL. Under `run`, the pages that were remote keep their data. AFTER is a number of pages
behind the locked one, which must stay as they are. With WRAPS=1 inspection is allowed, and the length overflows when it is
rounded up, so nothing may be discarded. THREAD=1 adds an idle thread, and as many pages as AFTER=4099.

CONTROL=1 allows inspection."""

import os
import sys

sys.dont_write_bytecode = True
import shutil

from harness import CONTROL, FATEWIRE, SetUpFailed, sh
from regressions.clients.area import main_with_rack

NOBODY = 65534
WRAPS = "WRAPS" in os.environ and not CONTROL
THREAD = "THREAD" in os.environ
PROGRAM = f"""
import ctypes, mmap, threading
if {THREAD}:
    threading.Thread(target=threading.Event().wait, daemon=True).start()
c, size, after, SET_DUMPABLE = ctypes.CDLL(None), 48 << 20, {os.environ.get("AFTER", "4099" if THREAD else "0")}, 4
memory = mmap.mmap(-1, size + 4096 * (1 + after), mmap.MAP_PRIVATE)
start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
assert c.mlock(ctypes.c_void_p(start + size), 4096) == 0
for at in [*range(size, len(memory), 4096), *range(0, size, 4096)]:
    memory[at] = 1
assert c.prctl(SET_DUMPABLE, {int(CONTROL or WRAPS)}, 0, 0, 0) == 0
assert c.madvise(ctypes.c_void_p(start), ctypes.c_size_t(~start if {WRAPS} else len(memory)), mmap.MADV_DONTNEED) == -1
print(memory[:size:4096].count({int(not WRAPS)}) + memory[size::4096].count(0))
"""


def body(rack):
    rack.up()
    rack.fw("credentials", "--tenant", "alice", "--out", "key")
    os.chown("key", NOBODY, NOBODY)
    shutil.copy(FATEWIRE, "fatewire")
    user = {"user": NOBODY, "group": NOBODY, "env": os.environ | {"FATEWIRE_CREDENTIALS": rack.path("key")}}
    if sh(sys.executable, "-c", PROGRAM, **user).stdout != "0\n":
        raise SetUpFailed("pages are wrong natively")
    done = sh("./fatewire", "run", "--local", "16MiB", "--", sys.executable, "-c", PROGRAM, check=False, **user)
    if done.returncode not in (0, 123):
        raise SetUpFailed(done.stderr)
    return done.stdout != "0\n", f"status {done.returncode}; pages that are wrong: {done.stdout.strip()} {done.stderr}"


main_with_rack(body)
