#!/usr/bin/python3
# id: upkeep-7
# variants: MODE=tenant MODE=on
"""A service is detached inside a mounted volume, and its tenant has a user on other hosts. It is placed on another host, in
the bare folder of that name. What it syncs there never reaches the volume.

With MODE=tenant the volume is another tenant's. The service then starts beside it, and leaves at a `restart` of its processor
blade. With MODE=on the command names the other host, and must fail. CONTROL=1 gives the tenant no user."""

import os

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import ROOT, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, memory = 2, storage = 2", "b": "processors = 1"}, {"a": "ctl0"})
a, data, starts, go = hosts["a"], ROOT / "data", ROOT / "starts", ROOT / "go"
# Host b has the same folders as a, and none of its mounts.
data.mkdir()
hosts["b"].prefix = ["unshare", "--mount", "--propagation", "private"]
owner = ["--tenant", "other"] if MODE == "tenant" else []
hosts.up()
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
a("fate", "apply", ROOT / "spec.toml")
if not CONTROL:
    a("tenant", "user", "default", "root")
a("tenant", "user", "other", "root")
a("volume", "create", "data", "--size", "32MiB", *owner)
a("volume", "mount", "data", data, "--fate", "service", "--name", "mount", *owner)
script = f"echo >> {starts}; until [ -e {go} ]; do sleep 0.1; done; echo saved > record && sync record && rm {go}; exec sleep 999"
if MODE == "on":
    done = a.show("run", "--detach", "--local", "16MiB", "--on", "b-r0-proc0", "--", "touch", starts, cwd=data)
    verdict(done.returncode == 0 or starts.exists(), f"`run` exited with {done.returncode}: {done.stderr}")
on = ["--on", "a-r0-proc0"] if owner else []
a("run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "db", *on, "--", "sh", "-c", script, cwd=data)
need(wait(lambda: starts.exists() and starts.read_text()), "the service did not start")
if owner:
    a("restart", "--end-tasks", "a-r0-proc0")
    need(wait(lambda: starts.read_text() != "\n"), "the service did not start again")
go.touch()
need(wait(lambda: not go.exists()), "the service saved nothing")


def running(name):
    return next((it for it in a.status()["tasks"] if it["name"] == name and it["state"] == "running"), None)


need(wait(lambda: running("mount") and os.path.exists(data / "lost+found")), "the volume is not mounted")
files = os.listdir(data)
text = f"the service runs on {running('db')['processor']}, and the volume has {files}; {a('status').splitlines()[0]}"
verdict("record" not in files, text)
