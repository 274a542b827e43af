#!/usr/bin/python3
# id: ops-12
# variants: MODE=restart
"""`up` in a copy gives up before it has removed the original's services, and `start` then runs them.

MODE=restart starts the parts with `restart --force`. CONTROL=1 lets `up` finish."""

from pathlib import Path

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

live, copy, starts = Cluster("live"), Cluster("copy"), ROOT / "starts"
live.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
live("fate", "apply", ROOT / "spec.toml")
live("run", "--detach", "--local", "16MiB", "--fate", "service", "--", "sh", "-c", f"echo >> {starts}; exec sleep 999")
need(wait(lambda: starts.exists() and starts.read_text()), "the service did not start")
others = [part["name"] for part in live.status()["parts"] if part["kind"] not in ("controller", "processor")]
live("down")
sh("cp", "-a", live.dir, copy.dir)
if not CONTROL:
    # With no majority, the services cannot be removed.
    blocked = [path.parent for name in ("ctl1", "ctl2") for path in copy.dir.glob(f"**/{name}/raft*")]
    for folder in set(blocked):
        folder.rename(f"{folder}.aside"), folder.touch()
    said = copy.attempt("up", "--detach", "--wait", "1s").stderr
    need("cannot be removed yet" in said, f"`up` said {said!r}")
    for folder in set(blocked):
        folder.unlink(), Path(f"{folder}.aside").rename(folder)
    copy("start", "ctl1", "ctl2", *others, "--wait", "30s")
    if copy.attempt(*(["restart", "--force"] if MODE == "restart" else ["start"]), "r0-proc0").returncode == 0:
        wait(lambda: starts.read_text() != "\n", 10)
copy.up()
count = len(starts.read_text())
verdict(count > 1, f"the service has started {count} times")
