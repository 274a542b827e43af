#!/usr/bin/python3
# id: manage-7
"""A rack is removed, and a tenant's quota is lowered. `up` then adds a rack, which must get that quota. It silently has
the old one. CONTROL=1 starts with one rack, so that none is removed."""

import json

from harness import CONTROL, need, verdict
from regressions.operator.area import Cluster, wait

c = Cluster()
c.up("--racks", 1 if CONTROL else 2, "--processors", 1, "--memory", 0, "--storage", 2, "--pipelines", 1)


def must(*argv):
    need(wait(lambda: c.attempt(*argv).returncode == 0), f"{argv} keeps failing")


def switches():
    parts = json.loads(c.attempt("status", "--json").stdout or "{}").get("parts", [])
    roles = {it["role"]: it["name"] for it in parts if it["name"].startswith("r1-switch")}
    return {"active", "standby"} <= set(roles) and roles


must("tenant", "set", "alice", "--storage", "100MiB")
if not CONTROL:
    for part in ("r1-proc0", "r1-disk0", "r1-disk1"):
        must("remove", part)
    roles = need(wait(switches), "rack 1 lacks a switch")
    must("remove", roles["standby"])
    c.kill(roles["active"])
    c.attempt("declare-dead", roles["active"]), must("remove", roles["active"])
must("tenant", "set", "alice", "--storage", "10MiB")
added = c.show("up", "--detach", "--racks", 2)
need(added.returncode == 0, "the rack was not added")
made = c.show("volume", "create", "large", "--size", "50MiB", "--rack", 1, "--tenant", "alice").returncode == 0
verdict(made and "quotas" not in added.stderr, f"50 MiB under a quota of 10 MiB are {'granted' if made else 'refused'}")
