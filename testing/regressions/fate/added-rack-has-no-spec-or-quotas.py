#!/usr/bin/env python3
# id: fate-16
"""A rack that is added later has neither the operator's specification nor any quota, and nothing says so.

The operator makes a taintable class the default, and gives bob a quota of 8 MiB. After `up --racks 2`, bob takes 1 GiB in the
new rack, and a job that crashes there leaves its half-written output healthy.

With CONTROL=1 both racks exist before the operator does that.
"""

from harness import CONTROL, main
from regressions.fate.area import FateRack


def test():
    with FateRack(
        'default = "careful"\n[class.careful]\ntaintable = true\nfails_on = "error"\n', extra=["--racks", 2] * CONTROL
    ) as rack:
        rack.fw("tenant", "set", "bob", "--memory", "8MiB")
        grown = rack.fw("up", "--detach", "--racks", 2)
        over = (
            rack.fw("region", "create", "big", "--size", "1GiB", "--tenant", "bob", "--rack", 1, check=False).returncode
            == 0
        )
        rack.fw("region", "create", "out", "--size", "1MiB", "--rack", 1)
        rack.fw(
            "run",
            "--rack",
            1,
            "--local",
            "8MiB",
            "--map",
            "out:out",
            "--",
            "sh",
            "-c",
            "ulimit -c 0; echo first half > out; kill -SEGV $$",
            check=False,
        )
        out = rack.region("out")
        print("`up` said:", (grown.stdout + grown.stderr).strip().replace("\n", "; "))
    return (
        over or out["state"] != "tainted",
        f"in rack 1, bob {'got' if over else 'was refused'} 1 GiB, and a crashed job's output has class {out['class']} and is {out['state']}",
    )


main(test)
