#!/usr/bin/env python3
# id: fate-17
"""`fate apply` removes the class of a service that is between two starts, and the service never runs again.

With CONTROL=1 the service is running, and the file is refused.
"""

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared, kill, until, wait


def test():
    with FateRack("[class.service]\nrestart = true\n", processors=1) as rack:
        rack.fw("run", "--local", "8MiB", "--detach", "--fate", "service", "--name", "web", "--", "sleep", "600")
        if not CONTROL:
            kill(rack.part("r0-proc0")["pid"])
            until("the declaration", lambda: declared(rack, "web"))
        applied = rack.spec("version = 1\n", check=False)
        rack.heal()
        runs = wait(lambda: rack.task("web")["state"] == "running", 8)
        print("`fate apply` said:", (applied.stdout + applied.stderr).strip())
        print("its log ends with:", rack.fw("logs", "web").stdout.splitlines()[-1:])
    return not runs, f"the service {'runs' if runs else 'cannot start'}"


main(test)
