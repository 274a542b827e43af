"""A program keeps reading its 64 MiB while its cap is cut and raised. `capacity` must go on counting each of its pages once.
CONTROL=1 leaves the cap alone."""
# variants: MODE=raised

import sys
import time

from harness import CONTROL, MODE, PagingRack, main, need, until

MIB = 1 << 20
PROGRAM = """
import os, random
heap = os.urandom(64 << 20)
print("ready", flush=True)
while True:
    heap[random.randrange(len(heap))]
"""
FIRST, SECOND = (16, 56) if MODE == "raised" else (56, 16)


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:

        def counted():
            return rack.json("capacity")["saving"]["programs_bytes"] // MIB

        run = rack.run(f"{FIRST}MiB", sys.executable, "-c", PROGRAM, options=["--name", "app"])
        need(any(line == "ready\n" for line in run.stdout), "the program did not start")
        until("its pages to have been counted", lambda: rack.task("app")["copied_bytes"] > FIRST * MIB // 4, 60)
        if not CONTROL:
            rack("resize", "app", "--local", f"{SECOND}MiB")
        counts = sorted(time.sleep(0.1) or counted() for _ in range(20))
    return not 56 <= counts[5] <= counts[-5] <= 84, f"its 64 MiB and the interpreter were counted as {counts}"


main(test)
