#!/usr/bin/python3
# id: controller-13
"""A recovery that forgets the growth of a program's private region leaves the program waiting for ever.

ctl2 is down while the program grows. Then ctl0 and ctl1 are lost with their disks, and all three are started.
With CONTROL=1 the program grows before ctl2 goes down.
"""

import os
import select
import subprocess
import sys
import time

from harness import CONTROL, main
from regressions.controller.area import OneHost, until

PROGRAM = r"""
import hashlib, mmap, sys
page, areas = lambda n: hashlib.shake_128(b"%d" % n).digest(4096), []
for line in sys.stdin:
    if int(line):
        areas.append(mmap.mmap(-1, int(line) << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS))
        for n in range(int(line) << 8):
            areas[-1].write(page(n))
    print(sum(it[n << 12:n + 1 << 12] != page(n) for it in areas for n in range(len(it) >> 12)), flush=True)
"""


def test():
    with OneHost("--processors", 1, "--memory", 4, "--storage", 2) as c:
        child = subprocess.Popen(
            c.argv("run", "--local", "32MiB", "--", sys.executable, "-c", PROGRAM),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

        def ask(mib):
            try:
                os.write(child.stdin.fileno(), b"%d\n" % mib)
            except BrokenPipeError:
                return ""
            return child.stdout.readline().strip() if select.select([child.stdout], [], [], 60)[0] else None

        try:
            ask(48)
            CONTROL and ask(128)
            time.sleep(0.5)
            c.kill("ctl2")
            CONTROL or ask(128)
            c.kill("ctl0", "ctl1")
            for name in "ctl0", "ctl1":
                c.log_file(name).unlink()
            c.force_when_asked()
            c("start", "ctl0", "ctl1", "ctl2")
            c.accept_loss()
            until("the rack to serve", c.serving)
            wrong = ask(0)
            if wrong is None:
                return (
                    True,
                    f"after 60 s the program has neither gone on nor ended; its task is {c.status()['tasks'][0]['state']}",
                )
            return wrong not in ("0", ""), f"{wrong} wrong pages" if wrong else "the program was ended"
        finally:
            child.kill()


main(test)
