# id: use-6 at 0ef09670
"""A container that has ended must start again, though one of its OCI hooks has left a helper running on the host.

The prestart hook starts a helper in the background if none runs. CONTROL=1 uses runc itself."""

import json

from boxes import Boxes, play
from harness import CONTROL, need, on_exit


def scene(rack):
    boxes = Boxes(rack, plain=CONTROL)
    hooks, mark = rack.root / "hooks", rack.root / "helper-runs"
    hooks.mkdir()
    helper = f"while [ -e {mark} ]; do /bin/sleep 0.2; done"
    script = f"[ -e {mark} ] || {{ : > {mark}; /usr/bin/setsid /bin/sh -c '{helper}' </dev/null >/dev/null 2>&1 & }}"
    hook = {"path": "/bin/sh", "args": ["sh", "-c", script]}
    (hooks / "helper.json").write_text(json.dumps({"version": "1.0.0", "hook": hook, "when": {"always": True}, "stages": ["prestart"]}))
    on_exit(lambda: mark.unlink(missing_ok=True), first=True)
    boxes.command.append(f"--hooks-dir={hooks}")
    need(boxes.run("job", "echo", "done") == (0, "done") and mark.exists(), "the first run")
    status, said = boxes.podman("start", "--attach", "job", timeout=20)
    return status == 124, f"the second start {'hung for 20 s' if status == 124 else f'gave {status}'}, and said {said!r}"


play(scene)
