"""A program opens its first file on a mount while its `run` is stopped, and so cannot say whether the task has failed. The `open` must
wait for however long that lasts, and hold up no other program. CONTROL=1 stops nothing, and opens the file later."""

import subprocess
import sys

from harness import CONTROL, PIPED, Rack, expect, finish, main, need, own_mounts, until, wait
from harness.processes import hold

# It does nothing else that would need its pager.
PROGRAM = """
import os
for name in "local", "mnt/file":
    os.write(1, b"up\\n"), os.read(0, 1), os.write(os.open(name, os.O_RDWR), b"new")
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "m")
        (file := rack.root / "mnt/file").write_text("old"), (rack.root / "local").touch()
        run = "run", "--local", "256MiB", "--"
        task = rack.launch(*rack.argv(*run, sys.executable, "-c", PROGRAM), cwd=rack.root, **PIPED | {"stdin": subprocess.PIPE})

        def go_on():
            task.stdin.write("\n"), task.stdin.flush()

        go_on()
        need([task.stdout.readline() for _ in range(2)] == ["up\n"] * 2, "the task did not start")
        release = (lambda: None) if CONTROL else hold(task.pid)
        if not CONTROL:
            go_on()
        try:
            expect("another task's read", rack(*run, "cat", file), "old")
            if wait(lambda: file.read_text() != "old", 6):
                return True, "the program wrote to the mount without its task's word"
        finally:
            release()
        if CONTROL:
            go_on()
        until("the write", lambda: file.read_text() == "new")
        expect("the status", finish(task, 30)[0], 0)
        return False, "the open waited"


own_mounts()
main(test)
