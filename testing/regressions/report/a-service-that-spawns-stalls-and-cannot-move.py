"""A service starts one short child after another, and is asked to move 20 times. Many moves are refused because "its threads did not come to rest",
after the service has stood still for 2 s. A few are refused because "some of its pages are pinned", though it pins none.
By the manual, a drain then restarts such a service with empty memory.

CONTROL=1 starts no children."""
# id: report-13 at 27a980e6
# one way: a movable service is always traced

import collections

from harness import CONTROL
from moved import detach, movable_rack, run

PROGRAM = """
import os, sys, time
print("ready")
while began := time.monotonic():
    if sys.argv[1] == "spawn":
        os.waitpid(os.posix_spawn("/bin/true", ["true"], {}), 0)
    time.sleep(0.002)
    if time.monotonic() - began > 1.8:
        print("stalled")
"""


def test():
    rack, refusals = movable_rack(), collections.Counter()
    detach(rack, "/usr/bin/python3", "-uc", PROGRAM, "idle" if CONTROL else "spawn")
    for _ in range(20):
        refusals.update(rack.attempt("move", "it").stderr.strip().splitlines())
    log, is_needless = rack("logs", "it"), any("pinned" in it or "come to rest" in it for it in refusals)
    return is_needless or log.count("ready") > 1, f"{log.count('stalled')} stalls of about 2 s; of 20 moves, these were refused: {dict(refusals)}"


run(test)
