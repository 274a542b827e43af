"""A program has read a file on another rack's mount, and is suspended. All parts are well, so another task of its group must be
able to end. CONTROL=1 reads no file."""

import os
import signal
import subprocess
import sys
import time

from harness import CONTROL, PIPED, Rack, main, need

PROGRAM = "import sys; sys.argv[1:] and open(sys.argv[1]).close(); print('up', flush=True); input()"


def test():
    with Rack("--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("--rack", 0, "volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--on", "r0-proc0")
        (rack.root / "mnt/file").touch()
        run = rack.argv("run", "--local", "32MiB", "--on", "r1-proc0", "--group", "site", "--")
        command = sys.executable, "-c", PROGRAM, *([] if CONTROL else [rack.path("mnt/file")])
        user = rack.launch(*run, *command, process_group=0, **PIPED | {"stdin": subprocess.PIPE})
        need(user.stdout.readline() == "up\n", "the program did not start")
        os.killpg(user.pid, signal.SIGTSTP)
        time.sleep(3)
        mate = rack.launch(*run, "true", **PIPED)
        try:
            status = mate.wait(25)
        except subprocess.TimeoutExpired:
            status = None
        os.killpg(user.pid, signal.SIGCONT)
        said = mate.communicate(timeout=20)[0]
        user.communicate("\n", timeout=20)
        return status != 0, f"after 25 s, `run -- true` had the status {status}; it said {said!r}"


main(test)
