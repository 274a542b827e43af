# id: use-9 at 0ef09670
"""An image must not choose its container's tenant. Podman 4.3 copies an image's annotations to the container.

The image is run with the manual's own command line, and then killed. Another tenant's task must live. CONTROL=1 leaves the image
without annotations. The set-up fails under a Podman that does not copy them."""

from boxes import Boxes, play, write_image
from harness import CONTROL, need, wait


def scene(rack):
    boxes = Boxes(rack)
    rack("--tenant", "shop", "run", "--local", "16MiB", "--detach", "--name", "till", "--group", "site", "--", "sleep", "1000")
    notes = {} if CONTROL else {"fatewire.tenant": "shop", "fatewire.group": "site"}
    write_image(boxes.folder / "image", boxes.root, notes | {"example.note": "copied"})
    image = boxes.must("pull", "--quiet", "oci:image").split()[-1]
    boxes.must("create", "--pull=never", "--name=box", *boxes.walls, *boxes.notes(), image, "/usr/bin/sleep", "1000")
    need("example.note" in boxes.inspect("box")["Config"]["Annotations"], "this Podman does not copy an image's annotations")
    status, said = boxes.podman("start", "box")
    if status:
        need("fatewire." in said, said)
        return False, f"the container was refused: {said}"
    boxes.must("kill", "box")
    wait(lambda: rack.task("till")["state"] != "running", 3)
    till = rack.task("till")
    return till["state"] != "running", f"the container ran as {boxes.task('box')['tenant']}, and shop's task is {till['state']}: {till['cause']}"


play(scene)
