"""A container's script must not go on to its next step because `fatewire stop` has killed the step before.

Its pid 1 has no handler for SIGTERM, has a pipe from a server that takes 2 s to stop, and polls for a step with a timeout.
MODE=wait gives it no timeout, and MODE=thread waits in another thread. CONTROL=1 stops it with `podman stop`."""

from boxes import Boxes, play
from harness import CONTROL, MODE, until

JOB = """
import concurrent.futures, os, subprocess, sys
os.chdir("/share")
server = subprocess.Popen(["sh", "-c", "trap 'sleep 2; exit' TERM; sleep 1000 & wait"], stdout=subprocess.PIPE)
step = ["sh", "-c", "for row in $(seq 600); do echo $row >> draft; [ $row = 5 ] && echo ready; sleep 0.1; done"]
if sys.argv[1] == "thread":
    concurrent.futures.ThreadPoolExecutor().submit(subprocess.run, step).result()
else:
    subprocess.run(step, timeout=600 if sys.argv[1] == "poll" else None)
os.rename("draft", "result")
"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("job", "/usr/bin/python3", "-c", JOB, MODE or "poll", local="256MiB")
    if CONTROL:
        boxes.must("stop", "--time=3", "job")
    else:
        rack.attempt("stop", boxes.inspect("job")["Id"], "--timeout", "20s")
    until("the container to end", lambda: not boxes.is_running("job"))
    is_published, status = (boxes.share / "result").exists(), boxes.inspect("job")["State"]["ExitCode"]
    return is_published, f"the stopped job has published its draft: {is_published}; Podman saw {status}"


play(scene)
