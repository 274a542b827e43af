"""`fsync` on the `--map` file of a tainted region fails, and on a sound one it does not count as a read.

A task that depends on what it reads has only called `fsync` when another taints the region, so it must live.
CONTROL=1 taints nothing.
"""

import subprocess
import sys

from harness import CONTROL, PIPED, Rack, finish, main, need, until

PROGRAM = """
import os, sys
file = os.open("board", os.O_RDWR)
os.fsync(file)
print("up", flush=True)
sys.stdin.readline()
try:
    os.fsync(file)
    print("succeeds")
except OSError:
    print("fails")
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
        rack.spec('[class.shared]\ntaintable = true\n[class.reader]\ndepends_on = "read"\n')
        rack("region", "create", "board", "--size", "64MiB", "--fate", "shared", "--spread")
        run = "run", "--local", "64MiB", "--map", f"board:{rack.root}/board"
        argv = rack.argv(*run, "--fate", "reader", "--", sys.executable, "-c", PROGRAM)
        task = rack.launch(*argv, cwd=rack.root, **(PIPED | {"stdin": subprocess.PIPE}))
        need(task.stdout.readline() == "up\n", "the task did not start")
        if not CONTROL:
            rack.attempt(*run, "--", "sh", "-c", f"echo y 1<> {rack.root}/board; kill -9 $$")
            until("the taint", lambda: rack.region("board")["state"] == "tainted")
        task.stdin.write("\n")
        task.stdin.flush()
        status, output = finish(task, 30)
        is_right = status == 0 and output.split()[-1] == ("succeeds" if CONTROL else "fails")
        return not is_right, f"the task gives {status}, and its second fsync {output[-60:]!r}"


main(test)
