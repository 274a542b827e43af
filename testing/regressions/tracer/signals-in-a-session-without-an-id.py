#!/usr/bin/env python3
"""A rack runs in a container whose session and process group were made outside it, so that the kernel calls both 0.

`run` must still pass on a SIGTERM, and survive a Ctrl-Z that no shell could undo.
CONTROL=1 makes a session inside.
"""

import glob
import os
import subprocess
import sys

from harness import CONTROL, HERE, PagingRack, SetUpFailed, finish, main


def test():
    if CONTROL:
        os.setsid()
    elif os.getsid(0) or os.getpgrp():
        raise SetUpFailed("the session has an id")
    with PagingRack() as rack:
        job = rack.run("64MiB", "sh", "-c", "trap 'exit 7' TERM; echo ready; while sleep 0.05; do :; done")
        while job.stdout.readline() not in ("ready\n", ""):
            pass
        job.terminate()
        status, output = finish(job, 60)
    print(output)
    (ctrl_z,) = glob.glob(os.path.join(HERE, "*ctrl-z-without-a-shell*.py"))
    suspended = subprocess.run([sys.executable, ctrl_z], capture_output=True, text=True, check=False)
    print(suspended.stdout[:500], suspended.stderr)
    return (status, suspended.returncode) != (7, 0), f"SIGTERM gave {status}, and Ctrl-Z {suspended.returncode}"


if sys.argv[1:] != ["inside"]:
    init = ["sh", "-c", '"$@"; exit', "sh"]
    os.execvp("unshare", ["unshare", "--pid", "--kill-child", "--mount-proc", *init, sys.executable, __file__, "inside"])
main(test)
