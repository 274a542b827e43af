# id: mounts-5 at 0ef09670
"""`truncate` of a `--map` file is refused, and changes nothing, even if `run` may not inspect the caller.

`run` is root without CAP_SYS_PTRACE, as in a container or a hardened unit, and its program changes to another user, as daemons do.
CONTROL=1 stays root.
"""

import sys

from harness import CONTROL, NOBODY, own_mounts, sh
from regressions.storage.area import check, fill, main_with_rack

PROGRAM = f"""
import os, sys
os.setuid({0 if CONTROL else NOBODY})
try: print(os.truncate(sys.argv[1], 0) or "succeeded")
except OSError as error: print("gave", error.strerror)
"""


def test(rack):
    rack.up()
    rack("volume", "create", "v", "--size", "1MiB")
    disk, file = rack.open("v"), rack.path("file")
    fill(disk, 0, 256)
    disk.flush()
    words = rack.argv("run", "--local", "64MiB", "--map", f"v:{file}", "--", sys.executable, "-c", PROGRAM, file)
    said = sh("setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace", *words, env=rack.env).stdout.strip()
    _, wrong = check(disk, 0, 256)
    return wrong, f"truncate {said}, and {len(wrong)} of 256 flushed pages are gone"


own_mounts()
main_with_rack(test, 60)
