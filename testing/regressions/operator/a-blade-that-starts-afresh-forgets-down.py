#!/usr/bin/python3
# id: redo-4
"""A processor blade is paused until it is declared dead, and then `down` runs.

The blade starts afresh, misses its SIGTERM, and mounts its service's volume again. After 15 s `down` kills it and exits
with 0, and a file that was written meanwhile is lost. CONTROL=1 resumes the blade before `down`.
"""

import os
import signal

from harness import CONTROL, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
rack, data = Cluster(), ROOT / "data"
rack.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
rack("fate", "apply", ROOT / "spec.toml")
rack("volume", "create", "data", "--size", "64MiB"), rack("volume", "mount", "data", data, "--fate", "service")


def is_mounted():
    return os.path.exists(data / "lost+found")


def is_back():
    return rack.healthy(0) and is_mounted()


for attempt in range(3):
    rack.signal(signal.SIGSTOP, "r0-proc0")
    need(wait(lambda: rack.named("parts", "r0-proc0")["state"] == "dead"), "the blade was not declared dead")
    if CONTROL:
        rack.signal(signal.SIGCONT, "r0-proc0")
        need(wait(is_back), "the volume was not mounted again")
    down, file = rack.spawn("down"), data / f"file{attempt}"
    has_ended = wait(lambda down=down: down.poll() is not None, 5)
    is_written = not has_ended and is_back() and file.write_text("cached")
    said = down.communicate(timeout=60)[0].strip()
    rack.up()
    need(wait(is_back), "the volume was not mounted after `up`")
    if is_written and down.returncode == 0 and not (file.exists() and file.read_text()):
        verdict(True, f"the file is lost, and `down` exited with 0 and said {said!r}")
verdict(False, "`down` lost nothing in three tries")
