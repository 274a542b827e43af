# variants: MODE=file
"""A shell's child prints a large buffer again and again, most of which is remote. The job gets SIGTSTP, as at Ctrl-Z. Once it has
stopped, another process writes a line to the same terminal, as the user's shell would. MODE=file uses a file.
CONTROL=1 gives a cap that holds the buffer."""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import threading
import time
import tty

from harness import CONTROL, MODE, PagingRack, main, need

ROUNDS = 150
PROGRAM = """
import os, sys
data, file = memoryview(os.urandom(48 << 20)), os.open(sys.argv[1], os.O_WRONLY | os.O_NOCTTY)
print(flush=True)
while True:
    for start in range(0, len(data), 1 << 20):
        if not os.isatty(file):
            os.lseek(file, 0, 0)
        os.write(file, data[start : start + (1 << 20)])
"""


def drain(terminal):
    with contextlib.suppress(OSError):
        while os.read(terminal, 1 << 16):
            pass


def test():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    outer, inner = os.openpty()
    tty.setraw(inner)
    threading.Thread(target=drain, args=(outer,), daemon=True).start()
    with PagingRack() as rack:
        (rack.root / "log").touch()
        path = rack.path("log") if MODE == "file" else os.ttyname(inner)
        command = "sh", "-c", '"$@"; true', "sh", sys.executable, "-c", PROGRAM, path
        job = rack.run("256MiB" if CONTROL else "16MiB", *command, process_group=0)
        need(job.stdout.readline(), "the program did not start")
        for nth in range(ROUNDS):
            time.sleep(0.05)
            os.killpg(job.pid, signal.SIGTSTP)
            os.waitpid(job.pid, os.WUNTRACED)
            other = rack.launch("sh", "-c", 'echo Stopped >> "$0"', path)
            try:
                other.wait(5)
            except subprocess.TimeoutExpired:
                return True, f"after suspension {nth + 1}, another process's write to it has waited for 5 s"
            finally:
                os.killpg(job.pid, signal.SIGCONT)
    return False, "every write went through"


main(test)
