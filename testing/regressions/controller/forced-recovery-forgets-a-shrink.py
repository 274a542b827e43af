#!/usr/bin/python3
# id: recover-3
"""A program frees memory while ctl2 is down. The other two logs are then lost, and the program allocates again.

It must go on with right answers, or be ended. CONTROL=1 frees the memory before ctl2 goes down.
"""

import os
import select
import subprocess
import sys
import time

from harness import CONTROL, main
from regressions.controller.area import OneHost, until, wait

PROGRAM = r"""
import mmap, sys
page, areas = lambda n: b"%08d" % n * 512, []
for line in sys.stdin:
    if int(line):
        areas.append(mmap.mmap(-1, int(line) << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS))
        for n in range(int(line) << 8):
            areas[-1].write(page(n))
    else:
        areas.pop().close()
    print(sum(it[n << 12:n + 1 << 12] != page(n) for it in areas for n in range(len(it) >> 12)), flush=True)
"""


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as c:
        argv = c.argv("run", "--local", "32MiB", "--", sys.executable, "-c", PROGRAM)
        child = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        placed = lambda: sum(part["placed_bytes"] for part in c.status()["parts"] if part["kind"] == "memory")

        def ask(mib):
            try:
                os.write(child.stdin.fileno(), b"%d\n" % mib)
            except BrokenPipeError:
                return ""
            return child.stdout.readline().strip() if select.select([child.stdout], [], [], 30)[0] else None

        try:
            ask(16), ask(256)
            grown = placed()
            CONTROL or c.kill("ctl2")
            ask(0)
            until("the region to shrink", lambda: 0 < placed() < grown, 40)
            time.sleep(3)  # The blades free their copies.
            c.kill("ctl0", "ctl1", "ctl2")
            for name in "ctl0", "ctl1":
                c.log_file(name).unlink()
            c.force_when_asked()
            c("start", "ctl0", "ctl1", "ctl2")
            c.accept_loss()
            until("the rack to serve", c.serving)
            wrong = ask(256)
            if wrong not in ("0", ""):
                return True, "the program hangs" if wrong is None else f"{wrong} wrong pages"
            stalled = not wait(lambda: not c.status()["racks"][0]["stalled_groups"], 5)
            return stalled, c.attempt("status").stdout.splitlines()[0]
        finally:
            child.kill()


main(test)
