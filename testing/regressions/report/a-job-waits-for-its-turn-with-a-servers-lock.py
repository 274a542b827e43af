"""A batch job holds a file lock for each short batch of its work, and a server under a fixed cap needs the same lock for each request. The job shares a short pool
and one busy core with another job. It must not wait for its turn with the lock held, which would stall the server for as long.

Promise (docs/pool.md): "a server never waits", and "a fixed cap never waits for other tasks". Only the design's journal admits this wait, of up to 20 s.
CONTROL=1 gives both jobs fixed caps of half the pool, so that they thrash and take no turns.
"""
# id: report-14 at 27a980e6
# timing: it compares a wait with 6 s

import os
import subprocess
import time

from harness import CONTROL, Rack, main, need

SERVER = """
import fcntl, socket, sys, time
listener, file, longest, end = socket.create_server(("127.0.0.1", 0)), open("lock", "w"), 0, time.monotonic() + 40
while (began := time.monotonic()) < end:
    fcntl.flock(file, fcntl.LOCK_EX)
    fcntl.flock(file, fcntl.LOCK_UN)
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
print(longest)
"""


def test():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with Rack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1, "--local-pool", "96MiB") as rack:
        program = rack.build("locker.c")
        server = rack.launch(*rack.argv("run", "--local", "16MiB", "--", "/usr/bin/python3", "-c", SERVER), cwd=rack.root, stdout=subprocess.PIPE, text=True)
        for name in "lock", "another":
            rack.launch(*rack.argv("run", "--name", name, "--local", "40MiB" if CONTROL else "8MiB..", "--", program, name), cwd=rack.root)
        turns = 0
        while server.poll() is None:
            time.sleep(1)
            turns += (rack.task("lock") or {}).get("limited_by") == "turn"
        longest = float(need(server.stdout.read(), "the server's answer"))
        return longest > 6, f"the server's longest wait for the lock was {longest:.2f} s; its holder was out of turn in {turns} samples"


main(test)
