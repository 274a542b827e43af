#!/usr/bin/python3
# id: steward-11
# variants: MODE=events
"""`logs --follow` runs while its service's processor blade is restarted. With MODE=events, `events --follow` runs while a
topology is restored from a backup, and then a blade dies.

The command keeps running, and shows nothing of what follows. CONTROL=1 starts it after the restart or the restore.
"""

import shutil
import subprocess

from harness import CONTROL, MODE, need, on_exit, own_network, verdict
from regressions.operator.area import ROOT, Solo, sh, wait

own_network()
rack, shown = Solo(), ROOT / "shown"
rack.describe()
rack(*rack.up_argv)


def follow(*argv):
    with open(shown, "w") as out:
        child = subprocess.Popen(rack.argv(*argv, "--follow"), stdout=out, stderr=subprocess.STDOUT)
    on_exit(child.kill)
    need(wait(shown.read_text), "it shows nothing")
    return child


if MODE == "events":
    rack("down"), sh("cp", "-a", rack.dir, ROOT / "backup"), rack(*rack.up_argv)
    for number in range(40):
        rack("volume", "create", f"v{number}", "--size", "1MiB")
    child = None if CONTROL else follow("events")
    rack("down"), shutil.rmtree(rack.dir), sh("cp", "-a", ROOT / "backup", rack.dir), rack(*rack.up_argv)
    child, wanted = child or follow("events"), "the operator declared it dead"
    rack("declare-dead", "a-r0-mem0")
else:
    (ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack("fate", "apply", ROOT / "spec.toml")
    (ROOT / "word").write_text("before\n")
    script = f"while :; do cat {ROOT}/word; sleep 0.1; done"
    rack("run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sh", "-c", script)
    child = None if CONTROL else follow("logs", "web")
    rack("restart", "--end-tasks", "a-r0-proc0")
    child, wanted = child or follow("logs", "web"), "afterwards"
    (ROOT / "word").write_text("afterwards\n")
    need(wait(lambda: wanted in rack.attempt("logs", "web").stdout), "the service did not start again")
is_fine = wait(lambda: wanted in shown.read_text() or child.poll() is not None, 10)
verdict(not is_fine, f"the last that it showed is {shown.read_text().splitlines()[-1]!r}")
