"""Stops a rack of an earlier release after load and faults, and checks that this release opens its folder intact."""

import json
import random

from harness.driver import Json

from .history import stamp, value_of
from .rack import EXTENT, SIZE, AuditRack
from .scorecard import Scorecard
from .storm import TARGETS, Load, inject_faults

STOPS = ("old-down", "new-down", "killed")  # Which binary runs `down`, or every part is killed.
COLD = range(EXTENT - 1024, EXTENT + 1024)  # Written once, by the earlier release.
VOLUMES = ("before-faults", "after-faults")


def definitions(rack: AuditRack) -> Json:
    rows = rack.rows("regions") | rack.rows("volumes")
    shapes = {name: [row["class"], row["bytes"], row["tenant"]] for name, row in rows.items()}
    ids = {volume["name"]: [extent["group"] for extent in volume["extents"]] for volume in rack.status()["volumes"]}
    classes = json.loads(rack.must("fate", "rules", "--json"))["racks"][0]["classes"]
    return {"shapes": shapes, "ids": ids, "classes": classes}


def keeps(new: object, old: object) -> bool:
    """Whether `new` contains everything that `old` does. A later release may add keys."""
    if isinstance(new, dict) and isinstance(old, dict):
        return all(key in new and keeps(new[key], value) for key, value in old.items())
    return new == old


def fill(rack: AuditRack, name: str) -> None:
    rack.must("volume", "create", name, "--size", SIZE)
    task, disk = rack.attach(name)
    disk.write(COLD[0], b"".join(stamp(name, page, 1) for page in COLD))
    rack.must("stop", task)


def check_cold(rack: AuditRack, score: Scorecard, name: str) -> None:
    task, disk = rack.attach(name)
    wrong = [page for page in COLD if value_of(name, page, disk.read(page)) != 1]
    score.tally("2", len(COLD), [f"page {page} of {name} did not survive the upgrade" for page in wrong])
    rack.must("stop", task)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, binary: str, stop: str) -> None:
    """Loads the rack under the earlier release, stops it in the way that `stop` names, and restarts it with `binary`.
    """
    for name, (kind, fate) in TARGETS.items():
        rack.must(kind, "create", name, "--size", SIZE, "--fate", fate)
    fill(rack, VOLUMES[0])
    # The faults put deaths, rebuilds and a failover in the log, which this release must replay to the same rows.
    load = Load(rack, score)
    try:
        for kind in draw.sample(["leader", "active", "memory", "storage", "processor"], 5):
            load.replenish(draw)
            inject_faults(rack, score, draw, [kind])
    finally:
        load.stop.set()
    load.judge()
    fill(rack, VOLUMES[1])
    before = definitions(rack)

    if stop == "killed":
        rack.kill(*rack.pids, settle=1)
        rack.await_exits()
        rack.killed.clear()
    else:
        if stop == "new-down":
            rack.command[0] = binary
        rack.must("down")
    rack.command[0] = binary
    # The second start reads what this release has converted, and has written since.
    for again in (False, True):
        if again:
            rack.must("down")
        rack.must("up", "--detach")
        rack.heal()
        for name in VOLUMES:
            check_cold(rack, score, name)
        after = definitions(rack)
        score.check("9", keeps(after, before), f"{before} became {after}")
        scrub = rack.call("scrub")
        score.check("2", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
