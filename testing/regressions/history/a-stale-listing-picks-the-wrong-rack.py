#!/usr/bin/python3
# id: services-3
"""Racks 0 and 1 both have a volume `v`, so the name means rack 0's. A host that was cut off before that one was made
runs `volume delete v`, and the partition heals while the command runs. It deletes rack 1's.

CONTROL=1 heals the partition first."""

import time

from harness import CONTROL, FATEWIRE, inside, main, until
from regressions.history.area import Hosts


class TwoRacks(Hosts):
    def write_topology(self):
        super().write_topology()
        file, share = self.root / "topology.toml", "{ switches = 1, storage = 2 }"
        file.write_text(file.read_text().replace("[hosts.b]", f"racks.1 = {share}\n[hosts.b]"))


def scene():
    shares = {"a": "switches = 1, storage = 2", "b": "", "c": ""}
    with TwoRacks(shares, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "a") as rack:

        def create(number):
            argv = "volume", "create", "v", "--size", "1MiB", "--rack", number
            until("a volume", lambda: (done := rack.attempt(*argv)).returncode == 0 or "exists" in done.stderr)

        create(1)
        time.sleep(1)
        for other in "ab":
            rack.drop(other, "c")
            rack.drop("c", other)
        create(0)
        if CONTROL:
            rack.heal()
            time.sleep(5)
        delete = [*inside("c"), FATEWIRE, "--dir", rack.root / "c", "volume", "delete", "v"]
        command = rack.launch(*delete)
        time.sleep(3)
        rack.heal()
        code = command.wait(60)
        left = [volume["rack"] for volume in rack.status()["volumes"]]
        return 1 not in left, f"the command exited with {code}, and the racks that have the volume are {left}"


main(scene)
