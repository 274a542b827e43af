#!/usr/bin/env python3
# id: fate-4
# variants: HOW=blade
"""A task that mapped a region while it was lost has its discards acknowledged and ignored, for as long as it runs.

A service with `restart = true` and `--map` comes back by itself after `down` and `up`, when its region is lost. The operator
then runs `region reset`, as the manual says. Reads and writes work again. Punching a hole succeeds and changes nothing, so
the next read gives the old bytes where it must give zeros.

HOW=blade loses the region by killing its only blade, with a task in the foreground.
With CONTROL=1 the region is reset before the task maps it.
"""

import os
import sys

from harness import CONTROL, main
from regressions.fate.area import FateRack, kill, until

PROGRAM = r"""
import ctypes, os, sys, time
print("started", flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
fd = os.open("board", os.O_RDWR)
try:
    os.pwrite(fd, b"old!" * 2048, 0)
except OSError as error:
    sys.exit(print("result: refused", error, flush=True))
done = ctypes.CDLL(None).fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(8192))
print("result:", "refused" if done else "zeros" if os.pread(fd, 8192, 0) == bytes(8192) else "stale", os.pread(fd, 8, 0), flush=True)
time.sleep(600)
"""


def test():
    with FateRack("[class.service]\nrestart = true\n") as rack:
        by_blade = os.environ.get("HOW") == "blade"
        rack.fw("region", "create", "board", "--size", "1MiB", *["--fate", "unmirrored"] * by_blade)
        start = lambda: rack.fw(
            "run",
            "--local",
            "64MiB",
            "--detach",
            "--fate",
            "service",
            "--name",
            "app",
            "--map",
            "board:board",
            "--",
            sys.executable,
            "-c",
            PROGRAM,
        )
        log = lambda: rack.fw("logs", "app", check=False).stdout
        if by_blade:
            kill(rack.part(rack.region("board")["blades"][0])["pid"])
        else:
            if not CONTROL:
                start()
                until("the first start", lambda: "started" in log())
            rack.fw("down")
            rack.fw("up", "--detach")
        until("the loss", lambda: rack.region("board")["state"] == "lost")
        if CONTROL:
            rack.fw("region", "reset", "board")
        if CONTROL or by_blade:
            start()
        until("the service", lambda: log().count("started") == (1 if CONTROL or by_blade else 2), 30)
        if not CONTROL:
            rack.fw("region", "reset", "board")
        (rack.root / "go").touch()
        line = until(
            "the result", lambda: next((line for line in log().splitlines() if line.startswith("result:")), None)
        )
        print("board is", rack.region("board")["state"])
    return "stale" in line, f"after a punched hole was acknowledged, {line}"


main(test)
