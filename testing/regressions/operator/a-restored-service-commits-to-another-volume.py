# variants: MODE=same
"""Hosts a and b each mount a volume of their own at `data`, and each has a service that commits there. The backup is
restored into a cluster of one host, where only one of the mounts can start. No service may then commit to the other's
volume.

MODE=same restores into three hosts of the old names. There, b's service was detached from a, with `--on`.
CONTROL=1 gives each mount a path of its own."""

import shutil
import time

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, wait
from regressions.operator.machines import Machine, three_machines

a, b, c = hosts = list(three_machines())
a("tenant", "user", "default", "root")
folders = {"a": "data", "b": "other" if CONTROL else "data"}
for name, host in ("a", a), ("b", b):
    host("volume", "create", f"of-{name}", "--size", "32MiB")
    host("volume", "mount", f"of-{name}", folders[name], "--name", f"mount-{name}", "--fate", "database")
    host.sh(f"echo {name} > {folders[name]}/owner; sync -f {folders[name]}")
    script = f"cd {folders[name]}; echo {name} >> commits; sync -f .; cat owner >> ../found-{name}; exec sleep 1000"
    service = "--detach", "--name", f"db-{name}", "--fate", "database", "--on", f"{name}-r0-proc0"
    (a if MODE == "same" else host)("run", *service, "--local", "16MiB", "--", "sh", "-ec", script)


def found(name):
    path = ROOT / f"found-{name}"
    return path.read_text().split() if path.exists() else []


need(wait(lambda: (found("a"), found("b")) == (["a"], ["b"])), "the services did not start on their own volumes")
a("backup", "saved")
for host in [*hosts, *hosts]:
    host.attempt("down")
for name in "ab":
    (ROOT / f"found-{name}").unlink()
if MODE == "same":
    for host in hosts:
        shutil.rmtree(host.dir)
    topology = "--topology", ROOT / "topology.toml"
    starts = [it.spawn("up", "--detach", *topology, "--host", it.dir.name) for it in hosts]
    need(all(it.wait(100) == 0 for it in starts), "up")
    new = a
else:
    new = Machine("d", 4)
    new.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
restore = new.show("restore", "saved")
wait(lambda: found("a") and found("b"), 5)
time.sleep(0.5)
strays = [f"db-{name} has committed to volume of-{it}" for name in "ab" for it in found(name) if it != name]
verdict(strays, f"restore exited with {restore.returncode}, and {', '.join(strays) or 'no service has strayed'}")
