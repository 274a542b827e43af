# id: idle-7 at 0ef09670
"""A server fills a table of 48 MiB under a cap of 512 MiB, and forks six workers that sleep. It makes and frees a buffer of 1 MiB 500 times.
From then on the table is charged once for each process. The cap is lowered to 128 MiB, which holds everything twice over. The table is
evicted and stored once for each process, and the task is ended for its quota of 160 MiB. With CONTROL=1 there is no buffer."""
import resource
import subprocess
import sys
import time

from harness import CONTROL, PagingRack, main, need, wait

PROGRAM = """
import mmap, os, sys
table = os.urandom(48 << 20)
for _ in range(6):
    os.fork() or os._exit(len(os.read(0, 1)))
for _ in range(int(sys.argv[1])):
    with mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE) as buffer:
        buffer[::4096] = b"x" * 256
print("ready", flush=True)
os.read(0, 1)
"""
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack("tenant", "set", "default", "--memory", "160MiB")
        run = rack.run("512MiB", sys.executable, "-c", PROGRAM, 0 if CONTROL else 500, options=["--name", "server"], stdin=subprocess.PIPE)
        need(run.stdout.readline() == "ready\n", "the server did not start")
        time.sleep(3)
        charged = rack.task("server")["local_bytes"] >> 20
        rack("resize", "server", "--local", "128MiB")
        wait(lambda: run.poll() is not None, 15)
        said = run.communicate(timeout=30)[0].splitlines()[-1:]
    return run.returncode, f"it was charged {charged} MiB before the resize, and ended with {run.returncode}: {said}"


main(test)
