# id: use-5 at 0ef09670
"""With runc on the caller's PATH, as the manual asks, Podman must be able to start, pause and stop a container.

runc is only in /usr/local/sbin here, where its own `make install` puts it. The script arranges that with overlays in its own mount
namespace. CONTROL=1 gives Podman that same runc as its runtime."""

import shutil
from pathlib import Path

from boxes import Boxes, play
from harness import CONTROL, need, on_exit, sh


def scene(rack):
    kept = shutil.copy(shutil.which("runc"), "/run/kept-runc")
    for index, folder in enumerate(["/usr/bin", "/usr/local/sbin"]):
        upper, work = Path(f"/run/upper{index}"), Path(f"/run/work{index}")
        upper.mkdir(), work.mkdir()
        if index:
            shutil.copy(kept, upper / "runc")
        else:
            sh("mknod", upper / "runc", "c", 0, 0)
        sh("mount", "-t", "overlay", "-o", f"lowerdir={folder},upperdir={upper},workdir={work}", "overlay", folder)
    need(shutil.which("runc") and not shutil.which("runc", path="/bin:/usr/bin"), "runc is not where it should be")
    boxes = Boxes(rack, plain=CONTROL)
    on_exit(lambda: sh("umount", "--lazy", "/usr/bin"), first=True)
    steps = ["run", "--detach", *boxes.words("box", ["sleep", "1000"])], ["pause", "box"], ["unpause", "box"], ["stop", "--time=1", "box"]
    for step in steps:
        status, said = boxes.podman(*step, timeout=30)
        if status:
            return True, f"with runc at {shutil.which('runc')}, `podman {step[0]}` gave {status}: {said!r}"
    return boxes.is_running("box"), "run, pause, unpause and stop all succeeded"


play(scene)
