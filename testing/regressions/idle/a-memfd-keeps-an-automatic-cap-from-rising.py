# id: idle-2 at 0ef09670
"""A program under `--local auto` fills a memfd of 64 MiB, and then reads random pages of a heap of 40 MiB for 25 s. Its host has room for all
of that. The cap never rises, and the program stays stalled for most of its time, against a budget of 5%.
With CONTROL=1 the 64 MiB are private memory."""
import resource
import sys
import time

from harness import CONTROL, PagingRack, main, need

PROGRAM = """
import mmap, os, random, sys
file = os.memfd_create("buffers")
os.ftruncate(file, 64 << 20)
buffers = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE) if sys.argv[1] == "True" else mmap.mmap(file, 0)
for at in range(0, len(buffers), 4096):
    buffers[at] = 1
heap = os.urandom(40 << 20)
print("ready", flush=True)
while True:
    heap[random.randrange(len(heap))]
"""
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        run = rack.run("auto", sys.executable, "-c", PROGRAM, bool(CONTROL), options=["--name", "app"])
        need(any(line == "ready\n" for line in run.stdout), "the program did not start")
        time.sleep(15)
        looks = [time.sleep(2) or rack.task("app") for _ in range(5)]
        need(run.poll() is None, "the program has ended")
    figures = [(f"{it['stall_share']:.0%}", it["local_limit_bytes"] >> 20, it["local"]["paged_bytes"] >> 20) for it in looks]
    return all(it["stall_share"] > 0.2 and it["local"]["paged_bytes"] < 30 << 20 for it in looks), f"stalled share, cap and paged MiB from 17 s to 25 s: {figures}"


main(test)
