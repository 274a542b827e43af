#!/usr/bin/python3
# id: operator-14
# variants: MODE=ended
"""While a service waits to start again, `stop NAME` acts on another tenant's task of that name.

It exits with 0, the other tenant's service is stopped for good, and the caller's own comes back. MODE=ended uses a task
that has already ended in its place. CONTROL=1 gives the other task another name.
"""

import os
import time

from harness import CONTROL, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c, ended = Cluster(), os.environ.get("MODE") == "ended"
c.up("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 2)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
c("fate", "apply", ROOT / "spec.toml")
c("tenant", "user", "alice", "root")
c(
    "run",
    "--detach",
    "--local",
    "16MiB",
    "--name",
    "web",
    "--fate",
    "service",
    "--",
    "sh",
    "-c",
    "sleep 0.1; kill -9 $$",
)
need(wait(lambda: "in 3.2s" in c("events")), "the service to back off")
other = ["--local", "16MiB", "--name", "other" if CONTROL else "web", "--fate", "service", "--tenant", "alice"]
c("run", *other, "--", "true") if ended else c("run", "--detach", *other, "--", "sleep", "1000")
done = c.show("stop", "web")
time.sleep(5)
hers = next(t["state"] for t in c.status()["tasks"] if t["tenant"] == "alice")
again = "in 6.4s" in c("events")
verdict(
    done.returncode == 0 and (again or (hers != "running" and not ended)),
    f"stop exited with {done.returncode}; the caller's service {'started again' if again else 'stayed stopped'}; alice's task is {hers}",
)
