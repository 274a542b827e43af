"""A rolling upgrade under the storm's load, with faults while two releases share the rack and both releases' tasks."""

import json
import random

from .history import stamp, value_of
from .ledger import Ledger
from .rack import EXTENT, SIZE, Json, Rack
from .storm import KINDS, TARGETS, Load, strike

COLD = range(EXTENT - 1024, EXTENT + 1024)  # Written once, by the earlier release.


def definitions(rack: Rack) -> Json:
    rows = rack.rows("regions") | rack.rows("volumes")
    shapes = {name: (row["class"], row["bytes"], row["tenant"]) for name, row in rows.items()}
    ids = [[extent["group"] for extent in volume["extents"]] for volume in rack.status()["volumes"]]
    classes = json.loads(rack.must("fate", "rules", "--json"))["racks"][0]["classes"]
    return {"shapes": shapes, "ids": ids, "classes": classes}


def check_cold(rack: Rack, ledger: Ledger, topic: str, name: str) -> None:
    task, disk = rack.attach(name)
    wrong = [page for page in COLD if value_of(name, page, disk.read(page)) != 1]
    ledger.tally(topic, len(COLD), [f"page {page} of {name} did not survive the upgrade" for page in wrong])
    rack.must("stop", task)


def play(rack: Rack, ledger: Ledger, draw: random.Random, binary: str) -> None:
    """The rack runs the earlier release, and goes over to `binary`."""
    previous = rack.command[0]
    for name, (kind, fate) in TARGETS.items():
        rack.must(kind, "create", name, "--size", SIZE, "--fate", fate)
    for kind in ("region", "volume"):
        rack.must(kind, "create", name := f"cold-{kind}", "--size", SIZE)
        task, disk = rack.attach(name)
        disk.write(COLD[0], b"".join(stamp(name, page, 1) for page in COLD))
        rack.must("stop", task)
    before, load = definitions(rack), Load(rack, ledger)
    order = draw.sample(sorted(rack.pids), len(rack.pids))
    try:
        for part in order:
            rack.command[0] = draw.choice([previous, binary])
            load.replenish(draw)
            if draw.random() < 0.6:
                # Whichever release the victim ran, it comes back as the earlier one only if its turn is yet to come.
                rack.upgraded = dict.fromkeys(order[: order.index(part)], binary)
                rack.command[0] = previous
                strike(rack, ledger, draw, [draw.choice([*KINDS, "processor", "processor"])])
                load.replenish(draw)
            rack.command[0] = binary
            load.stopped |= {task for task, home in load.homes.items() if home == part}
            began = max(event["seq"] for event in rack.events("joined") + rack.events("declared"))
            rack.must("restart", part)
            rack.heal()
            harm = [event for event in rack.events("declared") if event["seq"] > began and event["tasks"]]
            ledger.check("7", not harm, f"restarting {part} failed tasks: {harm}")
            ledger.seen["parts upgraded"] += 1
        for kind in ("leader", "active", "storage", "processor"):
            load.replenish(draw)
            strike(rack, ledger, draw, [kind])
    finally:
        load.stop.set()
    load.judge()
    check_cold(rack, ledger, "1", "cold-region")

    # Every replica now replays a log that two releases wrote.
    rack.kill(*rack.pids, settle=1)
    rack.must("up", "--detach")
    rack.killed.clear()
    rack.heal()
    check_cold(rack, ledger, "2", "cold-volume")
    ledger.check("9", definitions(rack) == before, f"{before} became {definitions(rack)}")
    scrub = rack.call("scrub")
    ledger.check("2", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
