# variants: MODE=thread MODE=i386
"""A failed container never shows its manager the status 0.

The processor blade of its group mate is paused, and the container exits. Its end waits for that blade. The mate is then killed, and the blade goes on.
With MODE=thread its last thread ends by itself, and with MODE=i386 it is a 32-bit program. CONTROL=1 lets the declaration come first."""

import os
import signal

from boxes import Boxes, play
from harness import CONTROL, MODE, has_exited, need, until


def scene(rack):
    boxes = Boxes(rack)
    rack.spec('[class.patient]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
    mate = "--detach", "--name", "mate", "--on", "r0-proc0", "--fate", "patient", "--group", "pair"
    rack("run", "--local", "16MiB", *mate, "--", "sleep", "1000")
    if MODE:
        flags = ["-m32", "-nostdlib", "-static"] if MODE == "i386" else ["-pthread"]
        rack.build("leaver.c", *flags, name="share/leaver")
    script = f"echo ready; until [ -e /share/go ]; do sleep 0.05; done; {'exec /share/leaver' if MODE else ''}"
    boxes.start("job", "sh", "-c", script, group="pair", on="r0-proc1")
    pid = until("the mate's program", lambda: rack.task("mate")["pid"])
    if not CONTROL:
        rack.signal(signal.SIGSTOP, "r0-proc0")
        (boxes.share / "go").touch()
        until("the container's exit", lambda: boxes.is_exiting("job") or not boxes.is_running("job"))
    os.kill(pid, signal.SIGKILL)
    until("the mate's exit", lambda: has_exited(pid))
    rack.signal(signal.SIGCONT, "r0-proc0")
    state, cause = boxes.end("job", 30)
    need(state == "failed", f"the task is {state}")
    until("the container to end", lambda: not boxes.is_running("job"))
    status = boxes.inspect("job")["State"]["ExitCode"]
    return status == 0, f"the task failed ({cause}), and Podman saw the status {status}"


play(scene, "--processors", 2)
