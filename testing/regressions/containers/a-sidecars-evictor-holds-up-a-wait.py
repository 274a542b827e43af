# id: use-12 at 0ef09670
# expected to fail: A container's pid 1 that reaps until `ECHILD` hangs while a sidecar shares its pid namespace, and then reaps a killed child that it never made.
"""A container's waits must never meet an evictor, also if a sidecar shares its pid namespace.

Its pid 1 starts workers, and reaps children until it has none. CONTROL=1 uses runc itself."""

from boxes import Boxes, play
from harness import CONTROL, wait

JOB = """
import os, time
print("ready")
while not os.path.exists("/share/go"):
    time.sleep(0.1)
for _ in range(3):
    os.fork() or os._exit(0)
try:
    while True:
        print("reaped", os.wait()[1])
except ChildProcessError:
    print("all done")
time.sleep(1000)
"""


def scene(rack):
    boxes = Boxes(rack, plain=CONTROL)
    rack.build("holder.c", name="share/holder")
    boxes.start("job", "/usr/bin/python3", "-uc", JOB)
    boxes.start("sidecar", "/share/holder", 64, options=["--pid=container:job"])
    (boxes.share / "go").touch()
    is_done = wait(lambda: "all done" in boxes.logs("job"), 10)
    boxes.must("rm", "--force", "--time=1", "sidecar")
    wait(lambda: "all done" in boxes.logs("job"), 5)
    log = boxes.logs("job").splitlines()[1:]
    return not is_done, f"the job {'finished' if is_done else 'waited for 10 s, until the sidecar had gone'}, and printed {log}"


play(scene)
