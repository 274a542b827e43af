#!/usr/bin/python3
# id: controller-9
"""A rack that is added later has neither the quotas nor the specification that were confirmed, and nothing says so.

With CONTROL=1 the second rack is there from the start.
"""

import json

from harness import CONTROL, main, say
from regressions.controller.area import OneHost


def test():
    with OneHost("--racks", 2 if CONTROL else 1, "--processors", 1, "--memory", 3, "--storage", 3) as c:
        (c.root / "fate.toml").write_text("version = 1\n[class.mirrored]\nreplicas = 3\n")
        c("fate", "apply", c.root / "fate.toml")
        c("tenant", "set", "alice", "--storage", "16MiB")
        ended = c.attempt("up", "--detach", "--racks", 2)
        say("up:", ended.returncode, ended.stdout.splitlines()[:1], ended.stderr)
        if ended.returncode:
            return False, "the rack was refused"
        over = [
            c.attempt("volume", "create", "big", "--size", "1GiB", "--tenant", "alice", "--rack", rack).returncode == 0
            for rack in (0, 1)
        ]
        copies = [
            len(json.loads(c("volume", "create", "v", "--size", "1MiB", "--rack", rack, "--json"))["blades"])
            for rack in (0, 1)
        ]
        return any(over) or copies != [
            3,
            3,
        ], f"1 GiB under a quota of 16 MiB was allowed in racks 0 and 1: {over}; copies of a default volume: {copies}"


main(test)
