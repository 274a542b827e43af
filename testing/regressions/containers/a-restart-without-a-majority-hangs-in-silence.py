# id: use-11 at 0ef09670
"""Without a controller majority a container's start must be refused with the reason, or say why it waits.

Two of three replicas are killed, and then the container is stopped and started. CONTROL=1 stops it before they are killed."""

import time

from boxes import Boxes, play
from harness import CONTROL, on_exit


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("web", "sh", "-c", "trap exit TERM; echo ready; sleep 1000 & wait")
    if CONTROL:
        boxes.must("stop", "web"), boxes.end("web")
    on_exit(lambda: rack.start("ctl0", "ctl1", check=False), first=True)
    rack.kill("ctl0", "ctl1")
    time.sleep(3)
    boxes.must("stop", "web")
    status, said = boxes.podman("start", "web", timeout=40)
    said += boxes.podman("logs", "web", timeout=5)[1].removeprefix("ready")
    return "majority" not in said, f"`podman start` {'hung for 40 s' if status == 124 else f'gave {status}'}; it and the log said {said!r}"


play(scene)
