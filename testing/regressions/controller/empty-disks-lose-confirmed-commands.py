#!/usr/bin/python3
"""Two replicas confirm a volume while the third is down. They then start with empty folders, as if their disks were not
mounted, and meet the third. The volume must not vanish unless the operator says --force.

CONTROL=1 keeps the folders.
"""

from harness import CONTROL, main
from regressions.controller.area import OneHost, until

EMPTIED = ("ctl0", "ctl1")


def test():
    with OneHost("--processors", 1, "--memory", 1, "--storage", 2) as c:
        volumes = lambda: [it["name"] for it in c.status()["volumes"]]
        until("the replicas", lambda: c.settled(3))
        c.kill("ctl2")
        until("the volume", lambda: c.attempt("volume", "create", "v", "--size", "1MiB").returncode == 0 or volumes())
        c.kill(*EMPTIED)
        for name in () if CONTROL else EMPTIED:
            c.log_file(name).rename(c.root / name)
        c("start", *EMPTIED, "ctl2", "--no-wait")
        is_refused = lambda: any(
            "--force" in (it["trouble"] or "") and "empty" in it["trouble"] for it in c.replicas().values()
        )
        until("a leader or a refusal", lambda: c.leader() or is_refused())
        if not c.leader():
            c.kill(*EMPTIED)
            for name in EMPTIED:
                (c.root / name).rename(c.log_file(name))
            c("start", *EMPTIED)
        until("a majority", lambda: not c.status()["stale"])
        return volumes() != ["v"], f"the volumes are {volumes()}"


main(test)
