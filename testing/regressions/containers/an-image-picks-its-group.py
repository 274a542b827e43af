"""An image must not choose its container's group. The image is run with the manual's own command line, and then killed.

CONTROL=1 leaves the image without that annotation. The set-up fails under a Podman that does not copy annotations."""

from boxes import Boxes, play, write_image
from harness import CONTROL, need, wait


def scene(rack):
    boxes = Boxes(rack, permit="")
    rack("run", "--local", "16MiB", "--detach", "--name", "till", "--group", "site", "--", "sleep", "1000")
    notes = {} if CONTROL else {"fatewire.group": "site"}
    write_image(boxes.folder / "image", boxes.root, notes | {"example.note": "copied"})
    image = boxes.must("pull", "--quiet", "oci:image").split()[-1]
    boxes.must("create", "--pull=never", "--name=box", *boxes.walls, *boxes.notes(), image, "/usr/bin/sleep", "1000")
    need("example.note" in boxes.inspect("box")["Config"]["Annotations"], "this Podman does not copy annotations")
    status, said = boxes.podman("start", "box")
    if status:
        need("fatewire.group" in said, said)
        return False, f"the container was refused: {said}"
    need(wait(lambda: "sleep" in boxes.must("top", "box", "comm"), 20), "the program did not begin")
    boxes.must("kill", "box")
    wait(lambda: rack.task("till")["state"] != "running", 10)
    till = rack.task("till")
    return till["state"] != "running", f"the group's task is {till['state']}: {till['cause']}"


play(scene)
