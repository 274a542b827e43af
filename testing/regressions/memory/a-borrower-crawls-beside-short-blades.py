# expected to fail: While the memory blades stay short and the pool has nothing to lend, a task that has had to give a loan back waits up to a second for each few pages.
# race: how long it waits depends on which writes the blades refuse
"""A program holds 130 MiB and reads it at random, after its pool has shrunk to 60. Its memory blades have a host of 160 MiB (a cgroup), and take about 20.
CONTROL=1 gives them room."""

import subprocess
import sys
import time

from harness import CONTROL, cgroup, main, need
from holder import pooled_rack
from small_host import confine

PROGRAM = """
import os, random, time
blocks = [os.urandom(1 << 20) for _ in range(130)]
input("held\\n")
times = [time.monotonic()]
while times[-1] < times[0] + 8 and len(times) < 30_000:
    random.choice(blocks)[random.randrange(1 << 20)]
    times.append(time.monotonic())
print("longest", max(after - before for before, after in zip(times, times[1:])), flush=True)
"""


def test():
    with cgroup("memory") as host, pooled_rack("--local-pool", "200MiB") as rack:
        confine(host, 1024 if CONTROL else 160, rack, "r0-mem0", "r0-mem1")
        run = rack.run("16MiB..", sys.executable, "-c", PROGRAM, stdin=subprocess.PIPE)
        need("held\n" in run.stdout, "the program did not start")
        rack("pool", "--size", "60MiB")
        time.sleep(3)
        print(file=run.stdin, flush=True)
        longest = next((float(line.split()[1]) for line in run.stdout if line.startswith("longest")), None)
        return longest is None or longest > 0.5, f"its longest wait for a page was {longest} s"


main(test)
