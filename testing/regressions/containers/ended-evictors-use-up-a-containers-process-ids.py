# variants: MODE=epoll
"""A container that only sleeps is given a job by `exec`, which runs fifty programs one after another. Their evictors must not stay as
zombies, which would fill the container's limit of 32 processes. With MODE=epoll, pid 1 sleeps in an `epoll_wait` that has a timeout.

CONTROL=1 has a shell that waits as pid 1."""

from boxes import Boxes, play
from harness import CONTROL, MODE, need
from harness.processes import children, read_proc

JOB = "for turn in $(seq 50); do dd if=/dev/zero of=/dev/null bs=16M count=1 status=none || exit; done"


def scene(rack):
    boxes = Boxes(rack)
    sleep = "/usr/bin/python3 -c 'import select; select.epoll().poll(1000)'" if MODE else "sleep 1000"
    init = "echo ready; " + (f"{sleep}; true" if CONTROL else f"exec {sleep}")
    boxes.start("box", "sh", "-c", init, options=["--pids-limit=32"], local="16MiB")
    need(boxes.podman("exec", "box", "true")[0] == 0, "the first exec failed")
    job, later = (boxes.podman("exec", "box", "sh", "-c", it, timeout=120)[0] for it in (JOB, "true | true"))
    zombies = sum("\nState:\tZ" in read_proc(it, "status") for it in children(boxes.inspect("box")["State"]["Pid"]))
    return job or later, f"the job gave {job} and the next exec {later}, and pid 1 has {zombies} zombies"


play(scene)
