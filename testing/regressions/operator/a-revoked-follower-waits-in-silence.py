#!/usr/bin/python3
"""A tenant follows `events` and a service's `logs` when its credentials are revoked. Both must fail and say why.

CONTROL=1 starts them after the revocation."""

import os
import subprocess

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

rack, key = Cluster(), ROOT / "key"
rack.up()
rack("credentials", "--tenant", "alice", "--out", key)
rack("run", "--detach", "--tenant", "alice", "--name", "web", "--local", "16MiB", "--", "sh", "-c", "echo; sleep 600")
revoke = "credentials", "--tenant", "alice", "--revoke"
if CONTROL:
    rack(*revoke)
options = {"env": os.environ | {"FATEWIRE_CREDENTIALS": str(key)}, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
followers = {it: subprocess.Popen(rack.argv(*it.split(), "--follow"), **options) for it in ("events", "logs web")}
for follower in followers.values():
    on_exit(follower.kill)
    need(follower.stdout.readline() or CONTROL, "a first line")
rack(*revoke)
wait(lambda: all(it.poll() is not None for it in followers.values()), 20)
waiting = [name for name, it in followers.items() if it.poll() != 1 or b"revoked" not in it.stderr.read()]
verdict(waiting, f"these did not fail with the reason: {waiting}")
