# variants: MODE=alive
"""A host stands still with a mount and a program that uses it. The program's processor blade is declared dead, and the mount's is not.
At the thaw the program runs before anything can freeze it, and what it writes then must not reach the volume.

With MODE=alive the program's blade goes on, and the mount must outlive its stall. CONTROL=1 thaws the program last."""

import os
import signal
import subprocess
import sys
import time

from harness import CONTROL, MODE, PIPED, Rack, children, expect, main, need, own_mounts, send, until, wait
from harness.processes import hold

PROGRAM = """
import os
file, note = os.open("mnt/file", os.O_RDWR | os.O_SYNC), os.open("note", os.O_WRONLY | os.O_CREAT)
for text in b"old", b"new":
    os.write(1, b"up\\n"), os.read(0, 1)
    try:
        os.pwrite(file, text, 0)
    finally:
        os.pwrite(note, text, 0)
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "m", "--on", "r0-proc0")
        (rack.root / "mnt/file").touch()
        run = "run", "--local", "256MiB", "--name", "job", "--on", "r0-proc1", "--", sys.executable, "-c", PROGRAM
        task = rack.launch(*rack.argv(*run), cwd=rack.root, **PIPED | {"stdin": subprocess.PIPE})

        def go_on():
            task.stdin.write("\n"), task.stdin.flush()

        go_on()
        need([task.stdout.readline() for _ in range(2)] == ["up\n"] * 2, "the task did not start")
        mount, program = rack.task("m")["pid"], rack.task("job")["pid"]
        # The program stays as it is, since it waits for its input.
        others = [] if MODE else [rack.pid("r0-proc1"), *set(children(task.pid)) - {program}]
        os.kill(mount, signal.SIGSTOP)
        # A timer would wake `run` from a SIGSTOP.
        release = (lambda: None) if MODE else hold(task.pid)
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(1) if MODE else until("the declaration", lambda: rack.task("job")["state"] == "failed")
        os.kill(mount, signal.SIGCONT)
        if not CONTROL:
            go_on()
            wait(lambda: (rack.root / "note").read_text() == "new", 10)
        release()
        for pid in others:
            send(pid, signal.SIGCONT)
        task.communicate("\n", timeout=30)
        if MODE:
            expect("the program's status and the mount's state", (task.returncode, rack.task("m")["state"]), (0, "running"))
        rack.attempt("stop", "m")
        found = rack("run", "--local", "16MiB", "--on", "r0-proc0", "--volume", "data:again", "--", "cat", "again/file", cwd=rack.root)
        return found != ("new" if MODE else "old"), f"the volume has {found!r}"


own_mounts()
main(test)
