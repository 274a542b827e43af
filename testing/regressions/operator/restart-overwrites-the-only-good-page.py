#!/usr/bin/python3
# id: operator-11
# variants: MODE=scrub
"""One bit of one flushed page flips on one of two storage blades. A graceful `restart` of the other then destroys its good page.

CONTROL=1 leaves the restart out. MODE=scrub flips a different page on each blade, lets `scrub` repair both and report
nothing more, and then kills both blades and starts them: the repairs were never stored, and a page is lost.
"""

import os
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, page

c, scrub = Cluster(), os.environ.get("MODE") == "scrub"
c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "16MiB"), c.fill("v", "flushed", 4096)
c("down"), c.up(), need(c.healthy(), "a healthy rack")


def flip(blade, n):
    path = c.dir / "parts" / blade / "pages"
    at = path.read_bytes().find(page("flushed", n))
    need(at > 0, "the page on disk")
    with open(path, "r+b") as file:
        file.seek(at + 100), file.write(b"/"), file.flush(), os.fsync(file.fileno())  # "." with its lowest bit set


flip("r0-disk0", 3)
if scrub:
    flip("r0-disk1", 4)
    c.show("scrub"), c.show("scrub"), time.sleep(3)
    if not CONTROL:
        c.kill("r0-disk0", "r0-disk1")
        c("start", "r0-disk0"), time.sleep(1), c("start", "r0-disk1")
elif not CONTROL:
    c.show("restart", "r0-disk1")
c.healthy()
done = c.show("scrub")
got = c.reads("v", 4096)
verdict(got != {"flushed": 4096}, f"the last scrub exits with {done.returncode}, and the volume reads {got}")
