#!/usr/bin/env python3
# id: tracer-11, K29
"""K29: a direct write from a read-only page, to a file system that stalls for 80 s, ends the task.
With CONTROL=1 the page is writable."""

import os
import subprocess
import time

from harness import CONTROL, PagingRack, SetUpFailed, finish, main, pause


def test():
    with PagingRack() as rack:
        mount = rack.path("mount")
        os.mkdir(mount)
        server = subprocess.Popen([rack.build("served.c", "-D_FILE_OFFSET_BITS=64", "-lfuse3"), "-f", "-s", mount])
        try:
            time.sleep(1)
            process = rack.run("8MiB", rack.build("pinned.c"), "writable" if CONTROL else "read-only")
            if process.stdout.readline() != "ready\n":
                raise SetUpFailed("the program did not start")
            pause([server.pid], 80, lambda: open(rack.path("go"), "w").close())
            status, output = finish(process, 30)
            print(output)
            return status != 0, f"status {status}"
        finally:
            server.terminate(), server.wait(20)
            subprocess.run(["umount", "-l", mount], capture_output=True, check=False)


main(test)
