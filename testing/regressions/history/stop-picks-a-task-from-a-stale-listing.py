#!/usr/bin/python3
# id: steward-5
# variants: MODE=tenant
"""Rack 1 runs a service `web`, or with MODE=tenant another tenant does. Host c is cut off, and then a second `web` starts
in rack 0. The operator runs `stop web` on c, and the partition heals while the command runs.

It removes the older service for good, and exits with 0. CONTROL=1 heals the partition first, and `stop` asks which is meant.
"""

import os
import time

from harness import CONTROL, FATEWIRE, inside, main, until
from regressions.history.area import Hosts

older = ("--tenant", "other") if os.environ.get("MODE") == "tenant" else ("--rack", 1)


class TwoRacks(Hosts):
    def write_topology(self):
        super().write_topology()
        file, share = self.root / "topology.toml", "{ switches = 1, memory = 2, processors = 1 }"
        file.write_text(file.read_text().replace("[hosts.b]", f"racks.1 = {share}\n[hosts.b]"))


def scene():
    shares = {"a": "switches = 1, memory = 2, processors = 1", "b": "", "c": ""}
    with TwoRacks(shares, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "a") as rack:

        def running():
            return [(it["rack"], it["tenant"]) for it in rack.status()["tasks"] if it["state"] == "running"]

        def detach(*where):
            argv, count = ("run", "--detach", "--name", "web", "--local", "16MiB", *where), len(running())
            until("a service", lambda: rack.attempt(*argv, "--", "sleep", 1000) and len(running()) > count)

        rack("tenant", "user", "other", "root")
        detach(*older)
        (first,) = running()
        time.sleep(1)
        for other in "ab":
            rack.drop(other, "c")
            rack.drop("c", other)
        detach()
        if CONTROL:
            rack.heal()
            time.sleep(5)
        command = rack.launch(*inside("c"), FATEWIRE, "--dir", rack.root / "c", "stop", "web")
        time.sleep(3)
        rack.heal()
        code = command.wait(60)
        left = running()
        return first not in left, f"the command exited with {code}, and these run: {left}"


main(scene)
