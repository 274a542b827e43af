#!/usr/bin/env python3
# id: tracer-12, K19
# timing: it compares a program's last step with its declaration
"""K19: while a FUSE server outside the task hangs, the tracer blocks. If the processor blade is then paused, the
program is not frozen, and prints after its task was declared dead. With CONTROL=1 the server does not hang."""

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, PagingRack, finish, main, pause
from regressions.tracer.area import late_lines, outlast_declaration


def test():
    with PagingRack() as rack:
        mount = rack.path("mount")
        os.mkdir(mount)
        server = subprocess.Popen([rack.build("served.c", "-D_FILE_OFFSET_BITS=64", "-lfuse3"), "-f", "-s", mount])
        try:
            time.sleep(1)
            process = rack.run("64MiB", rack.build("unmapper.c"), options=("--name", "ticker"))
            process.stdout.readline()
            time.sleep(1)

            def trigger():
                open(rack.path("go"), "w").close()
                time.sleep(1.5)
                print("the tracer is in", Path(f"/proc/{process.pid}/wchan").read_text())
                declared.append(outlast_declaration(rack, "ticker"))

            declared = []
            pause([] if CONTROL else [server.pid], 0, trigger)
            return late_lines(*finish(process, 30), declared[0])
        finally:
            server.terminate(), server.wait(20)
            subprocess.run(["umount", "-l", mount], capture_output=True, check=False)


main(test)
