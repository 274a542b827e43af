# expected to fail: When a container is stopped, the kernel kills any sidecar in its pid namespace. That counts as the sidecar's crash, and fails its group.
"""Stopping a container in the ordinary way is no crash, also for one that shares its pid namespace. CONTROL=1 gives each its own."""

from boxes import Boxes, play
from harness import CONTROL

SLEEPER = "sh", "-c", "echo ready; exec sleep 1000"


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("mate", *SLEEPER, group="site")
    boxes.start("web", *SLEEPER, group="site")
    boxes.start("sidecar", *SLEEPER, options=[] if CONTROL else ["--pid=container:web"], group="site")
    boxes.must("stop", "--time=1", "web")
    state, cause = boxes.end("mate")
    return state != "running", f"the group's other container is {state}: {cause}"


play(scene)
