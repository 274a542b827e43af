# id: use-4 at 0ef09670
# variants: MODE=unstarted
"""Stopping or removing a container in the ordinary way is no crash, so its group lives on.

The container's stop signal is SIGWINCH, as in httpd's image, and it outlasts the timeout. CONTROL=1 leaves the signal at SIGTERM.
With MODE=unstarted, `podman rm` removes one that was set up and never started; the control does not set it up."""

from boxes import Boxes, play
from harness import CONTROL, MODE

SLEEPER = "sh", "-c", "echo ready; exec sleep 1000"


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("mate", *SLEEPER, group="site")
    if MODE == "unstarted":
        boxes.must("create", *boxes.words("web", SLEEPER, group="site"))
        if not CONTROL:
            boxes.must("init", "web")
        boxes.must("rm", "web")
    else:
        boxes.start("web", *SLEEPER, options=[] if CONTROL else ["--stop-signal=SIGWINCH"], group="site")
        boxes.must("stop", "--time=1", "web")
    state, cause = boxes.end("mate", 3)
    return state != "running", f"the group's other container is {state}: {cause}"


play(scene)
