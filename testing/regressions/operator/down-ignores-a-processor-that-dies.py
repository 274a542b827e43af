#!/usr/bin/python3
# id: services-1
# variants: MODE=between MODE=paused
"""A mount's processor blade is killed while `down` waits for it, so a file that was still cached is lost. `down` must fail.

The blade dies while its own program stops, or with MODE=between while `down` waits for another blade's program.
With MODE=paused it is paused when `down` begins, for too short a time to be declared dead.
CONTROL=1 does not kill it.
"""

import signal
import time

from harness import CONTROL, MODE, need, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, wait

own_mounts()
c, data = Cluster(), ROOT / "data"
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
if MODE == "paused":
    (ROOT / "fate.toml").write_text("[class.mirrored]\nsilence = '10s'\n")
    c("fate", "apply", ROOT / "fate.toml")
c("volume", "create", "data", "--size", "64MiB")
c("volume", "mount", "data", data, "--on", "r0-proc0")
await_go = f"until [ -e {ROOT}/go ]; do sleep 0.1; done"
script = f"trap ': > {ROOT}/stopping; {await_go}; exit 0' TERM; : > {ROOT}/ready; {await_go}"
c("run", "--detach", "--local", "16MiB", "--on", f"r0-proc{int(MODE == 'between')}", "--", "sh", "-c", script)
need(wait((ROOT / "ready").exists), "the program did not start")
(data / "file").write_text("cached")

if MODE == "paused":
    c.signal(signal.SIGSTOP, "r0-proc0")
down = c.spawn("down")
need(wait((ROOT / "stopping").exists), "the program got no SIGTERM")
time.sleep(1)
CONTROL or c.kill("r0-proc0")
(ROOT / "go").touch()
said = down.communicate(timeout=100)[0].strip()
verdict(down.returncode != (0 if CONTROL else 1), f"down exited with {down.returncode}: {said!r}")
