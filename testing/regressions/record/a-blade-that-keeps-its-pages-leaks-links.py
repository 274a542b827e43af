"""A part that is declared dead while it runs rejoins by itself (docs/failures.md), however often that happens.

A memory blade that keeps its pages starts afresh in the same process, so it must close every link of its last incarnation.
Here it may have 128 descriptors, and dies 150 times.

CONTROL=1 has a blade without pages, which restarts by `exec`.
"""
# id: record-2 at 27a980e6

import os
import resource
from pathlib import Path

from harness import CONTROL, MIB, Rack, main, wait
from harness.disks import connect
from harness.namespaces import is_healthy

BLADE, DEATHS, LIMIT = "r0-mem1", 150, 128


def descriptors(rack, part):
    return len(list(Path(f"/proc/{rack.pid(part)}/fd").iterdir()))


def test():
    with Rack("--memory", 2, "--storage", 0, "--processors", 1, "--pipelines", 2) as rack:
        if not CONTROL:
            rack("region", "create", "r", "--size", "1MiB")
            connect(rack.export("r")[0]).pwrite(os.urandom(MIB), 0)
        parts = [BLADE, "r0-switch0", "r0-switch1"]
        resource.prlimit(rack.pid(BLADE), resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
        before = [descriptors(rack, part) for part in parts]
        for death in range(1, DEATHS + 1):
            epoch = rack.part(BLADE)["epoch"]
            rack("declare-dead", BLADE)
            if not (is_back := wait(lambda epoch=epoch: rack.part(BLADE)["epoch"] > epoch and is_healthy(rack.status()), 30, 0.02)):
                break
        counts = f"the descriptors of {parts} went from {before} to {[descriptors(rack, part) for part in parts]}"
        outcome = "the rack is whole" if is_back else f"the rack is not whole after 30 s, and {BLADE} is {rack.part(BLADE)['state']}"
        return not is_back, f"after {death} deaths {outcome}; {counts}"


main(test)
