# id: idle-3 at 0ef09670
"""A program with 100 MiB sleeps under `--local auto` until its cap has stopped falling, because its tenant's 48 MiB of remote memory are used.
It then writes to each of its pages. It never grows, and its host has room, but it is ended for its quota.
With WORK=fork it only forks children that exit, which ends it now and then. With CONTROL=1 it goes on sleeping."""
import os
import resource
import subprocess
import sys

from harness import CONTROL, PagingRack, main, need

PROGRAM = """
import os, sys, time
blocks = [bytearray(os.urandom(1 << 20)) for _ in range(100)]
print("ready", flush=True), input(), time.sleep(15), print("awake", flush=True)
for turn in range(200):
    if sys.argv[1] == "fork":
        os.wait() if os.fork() else os._exit(time.sleep(0.05) or 0)
    for block in blocks if sys.argv[1] == "rewrite" and turn % 100 == 0 else ():
        block[::4096] = bytes([turn]) * 256
    time.sleep(0.05)
"""
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack("tenant", "set", "default", "--memory", "48MiB")
        work = "sleep" if CONTROL else os.environ.get("WORK", "rewrite")
        run = rack.run("300MiB", sys.executable, "-c", PROGRAM, work, options=["--name", "app"], stdin=subprocess.PIPE)
        need(run.stdout.readline() == "ready\n", "the program did not start")
        rack("resize", "app", "--local", "auto")
        said = run.communicate("\n", timeout=90)[0].splitlines()
        need("awake" in said, f"it ended in its sleep: {said}")
    return run.returncode, f"status {run.returncode}: {said[-1]!r}"


main(test)
