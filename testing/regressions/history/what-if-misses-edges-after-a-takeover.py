#!/usr/bin/python3
# id: verify-3
"""A processor blade is paused, within its `silence`, while the standby takes over. `what-if` then calls a memory blade's death
harmless, with no word of doubt, though a task on that processor blade has read from it. The death does fail that task.

CONTROL=1 leaves out the takeover.
"""

import json
import os
import signal
import time

from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('[class.job]\ndies_on = "any_copy"\nsilence = "2m"\nlast_copy_grace = "2m"\n')
        rack("region", "create", "r", "--size", "1MiB", "--on", "r0-mem0,r0-mem1")
        client = connect(rack.export("r", "--name", "reader", "--fate", "job", "--socket", rack.root / "nbd")[0])
        client.pread(4096, 0)
        processor, switch, blade = (rack.part(name)["pid"] for name in ("r0-proc0", "active", "r0-mem0"))
        events = lambda: [json.loads(line) for line in rack.attempt("events", "--json").stdout.splitlines()]
        promotions = lambda: sum(it["event"] == "promoted" for it in events())
        before = until("the events", promotions)
        os.kill(processor, signal.SIGSTOP)
        try:
            if not CONTROL:
                os.kill(switch, signal.SIGKILL)
                until("the takeover", lambda: promotions() > before)
            time.sleep(1)
            asked = rack.attempt("what-if", "r0-mem0")
        finally:
            os.kill(processor, signal.SIGCONT)
        os.kill(blade, signal.SIGKILL)
        death = until("the death", lambda: [it for it in events() if it["event"] == "declared" and it["part"] == "r0-mem0"])
        is_wrong = asked.returncode == 0 and not asked.stderr and "reader" not in asked.stdout and "r0-proc0" not in asked.stdout
        return is_wrong and death[0]["tasks"] == ["reader"], (
            f"what-if said {asked.stdout + asked.stderr!r}, and the death failed {death[0]['tasks']}"
        )


main(scene)
