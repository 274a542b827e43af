#!/usr/bin/python3
# id: tools-19
"""A storage blade's files are restored from a `cp -a` copy, which makes holes of pages that hold zeros, as a database's new log does.

Later other files fill its disk. Overwriting pages that hold data must still work, but the blade exits. CONTROL=1 keeps the original files.
"""

import subprocess
import threading
import time

from harness import CONTROL, PAGE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, page, sh, wait

own_mounts()
c = Cluster()
c.up("--processors", 1, "--memory", 0, "--storage", 1, "--pipelines", 1), c("down")
disk = c.dir / "parts/r0-disk0"
(
    sh("truncate", "-s", "200M", ROOT / "image"),
    sh("mkfs.ext4", "-q", "-m0", "-b", 4096, ROOT / "image"),
    sh("mount", "-o", "loop", ROOT / "image", disk),
)
c.up()
c("volume", "create", "v", "--size", "16MiB", "--fate", "unmirrored"), c.fill("v", "a", 4096)
handle = c.open("v")[0]
handle.pwrite(bytes(4096 * PAGE), 0), handle.flush(), c("down")
if not CONTROL:
    (
        sh("cp", "-a", disk / "pages", ROOT / "copy"),
        (disk / "pages").unlink(),
        sh("cp", "-a", ROOT / "copy", disk / "pages"),
    )
c.up()
need(c.healthy(), "not healthy")
subprocess.run(
    f"cd {disk}; sync -f .; fallocate -l 300M filler; cat /dev/zero >> filler; sync -f .; cat /dev/zero >> filler",
    shell=True,
    capture_output=True,
    check=False,
)
handle, done = c.open("v")[0], []


def overwrite():
    for n in list(range(4096)) * 2:
        handle.pwrite(page("c", n), n * PAGE), n % 4 or handle.flush(), done.append(n)


threading.excepthook = lambda _: None
thread = threading.Thread(target=overwrite, daemon=True)
thread.start()
wait(lambda: not thread.is_alive() or "r0-disk0" not in c.pids(), 50)
time.sleep(0.5)
verdict("r0-disk0" not in c.pids(), f"after {len(done)} overwrites: {c('events').splitlines()[-1]}")
