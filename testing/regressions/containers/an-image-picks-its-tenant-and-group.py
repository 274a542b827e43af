# id: use-9 at 0ef09670
# expected to fail: An image's own annotations put its container in another tenant's group, under the manual's command line. Killing the container fails that tenant's task.
"""An image must not choose its container's tenant and group. Podman 4.3 copies an image's annotations to the container.

The image is run with the manual's own command line, and then killed. Another tenant's task must live. CONTROL=1 leaves the image
without annotations. The set-up fails under a Podman that does not copy them."""

import hashlib
import io
import json
import tarfile

from boxes import Boxes, play
from harness import CONTROL, need, wait


def write_image(folder, root, annotations):
    (folder / "blobs/sha256").mkdir(parents=True)

    def blob(kind, data):
        data = data if isinstance(data, bytes) else json.dumps(data).encode()
        digest = hashlib.sha256(data).hexdigest()
        (folder / "blobs/sha256" / digest).write_bytes(data)
        return {"mediaType": f"application/vnd.oci.image.{kind}", "digest": f"sha256:{digest}", "size": len(data)}

    with tarfile.open(fileobj=(files := io.BytesIO()), mode="w") as archive:
        archive.add(root, ".")
    layer = blob("layer.v1.tar", files.getvalue())
    config = {"architecture": "amd64", "os": "linux", "config": {}, "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]}}
    config["created"] = "2020-01-01T00:00:00Z"
    manifest = {"schemaVersion": 2, "config": blob("config.v1+json", config), "layers": [layer], "annotations": annotations}
    (folder / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [blob("manifest.v1+json", manifest)]}))
    (folder / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')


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
