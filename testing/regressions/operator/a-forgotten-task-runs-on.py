#!/usr/bin/python3
# id: manage-3
# variants: MODE=program
"""A forced recovery forgets the admission of a mount. The mount stays in place, unknown to `status` and `stop`. The volume
can then be mounted again and changed, and the first mount answers with the old contents.

With MODE=program the forgotten task is a program, which runs on, and which `stop` cannot find.
CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten.
"""

import json
import shutil

from harness import CONTROL, MODE, need, on_exit, own_mounts, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_mounts()
c, first, second, ticks = Cluster(), ROOT / "first", ROOT / "second", ROOT / "ticks"


def has_applied_everything():
    replicas = json.loads(c.attempt("controller", "list", "--json").stdout or "[]")
    applied = [rack["applied"] for replica in replicas for rack in replica["racks"]]
    return len(applied) == 3 and len(set(applied)) == 1


def store(path, text):
    path.write_text(text), sh("sync", path)


def is_old():
    try:
        return (first / "file").read_text() == "old"
    except OSError:
        return False


c.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
c("volume", "create", "data", "--size", "32MiB")
need(wait(has_applied_everything), "a replica lags")
if not CONTROL:
    c.kill("ctl2")
    need(wait(lambda: c.attempt("tenant", "set", "any", "--tasks", 1).returncode == 0), "no replica leads")
if MODE == "program":
    script = f"while sleep 0.1; do echo >> {ticks}; done"
    program = c.spawn("run", "--local", "16MiB", "--name", "early", "--", "sh", "-c", script)
    on_exit(program.kill)
    need(wait(ticks.exists), "the program did not start")
else:
    c("volume", "mount", "data", first, "--name", "early")
    store(first / "file", "old")
need(not CONTROL or wait(has_applied_everything), "a replica lags")

c.kill("ctl0", "ctl1", "ctl2")
for name in ("ctl0", "ctl1"):
    shutil.rmtree(c.dir / "parts" / name)
c.force_when_asked()
c.up_and_accept()
need(c.healthy(), "the rack did not come back")
c.show("stop", "early")
if MODE == "program":
    has_ended = wait(lambda: program.poll() is not None, 8)
    verdict(not has_ended, "the program has ended" if has_ended else "the program runs on, and is no task of the rack")
need(wait(lambda: c.attempt("volume", "mount", "data", second).returncode == 0), "the volume cannot be mounted again")
store(second / "file", "new")
is_stale = not wait(lambda: not is_old(), 5)
verdict(is_stale, "the first mount reads the old contents" if is_stale else "the first mount no longer answers")
