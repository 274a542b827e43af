"""A later runc may have options and commands with which a container would run as no task. They are refused, and `features` has no
checkpoints. The runc here is a stand-in that takes any line, but for `features`."""

import json
import os
import shutil

from harness import expect
from regressions.containers.area import play

LINES = [
    ("--newer", ["--newer", "systemd", "create", "box"]),
    ("--new", ["exec", "--new", "value", "box", "true"]),
    ("clone", ["clone", "box"]),
    ("checkpoint", ["checkpoint", "--help"]),
]


def scene(yard, _):
    features = json.loads(yard.runc("features"))
    expect("checkpoints", features["annotations"]["org.opencontainers.runc.checkpoint.enabled"], "false")
    expect("the unsafe annotations", "fatewire." in features.get("potentiallyUnsafeConfigAnnotations", []), True)
    expect("runc's own features", "prestart" in features["hooks"], True)

    (later := yard.folder / "later").mkdir()
    (later / "runc").symlink_to(shutil.which("true"))
    for word, line in LINES:
        status, said = yard.call("env", f"PATH={later}:{os.environ['PATH']}", yard.runtime, *line)
        expect(f"{line} gave {said!r}", (status, word in said), (1, True))


play(scene)
