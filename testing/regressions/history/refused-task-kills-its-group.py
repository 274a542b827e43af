#!/usr/bin/python3
# id: core-7
"""A task that is refused because its regions have too many extents has been admitted all the same. It then counts as crashed, and its whole group is killed.

CONTROL=1 has the newcomer refused for a region that does not exist.
"""

import time

from harness import CONTROL, FATEWIRE, SetUpFailed, main, until
from regressions.history.area import FaultyRack, told


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 32) as rack:
        names = [f"shard{n}" for n in range(320)]
        for name in names:
            rack("region", "create", name, "--size", "1GiB", "--spread")
        mate = rack.launch(FATEWIRE, "run", "--local", "64MiB", "--name", "mate", "--group", "g", "--", "sleep", 30)
        until("the mate", lambda: any(t["name"] == "mate" and t["pid"] for t in rack.status()["tasks"]))
        refused = rack.attempt(
            "export",
            *(["missing"] if CONTROL else names),
            "--name",
            "newcomer",
            "--group",
            "g",
            "--socket",
            rack.root / "s",
        )
        if refused.returncode == 0:
            raise SetUpFailed("the newcomer was not refused")
        time.sleep(2)
        return (
            mate.poll() is not None,
            f"{refused.stderr.strip()}; its group mate's status: {mate.poll()}; declared: {told(rack, 'declared')}",
        )


main(scene)
