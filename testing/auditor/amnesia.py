"""Makes every controller replica lose its log, and later restores the logs.

The tasks and volumes of the old log and of the new one must neither see nor change each other's data.
"""

import contextlib
import itertools
import random
import shutil
import time

from harness.driver import wait_for

from .disks import Volume
from .history import stamp
from .nbd import Disk, Refused
from .rack import EDGES, SIZE, AuditRack
from .scorecard import Scorecard

REPLICAS = ["ctl0", "ctl1", "ctl2"]
BLANK = stamp("", 0, 0)


def use_old_task(disk: Disk) -> list[int]:
    """Reads and writes through a task of the lost log. Returns the pages that no longer hold what that task wrote."""
    disk.socket.settimeout(1)
    wrong = []
    with contextlib.suppress(Refused, OSError):
        for page in EDGES:
            wrong += [page] * (disk.read(page) != stamp("old", page, 1))
            disk.write(page, stamp("old", page, 1))
    return wrong


def lose_logs(rack: AuditRack, volume: Volume, draw: random.Random, running: bool) -> None:
    score, parts, context = volume.score, rack.folder / "rack/parts", f"every log lost, {running=}"
    volume.advance()
    rack.must("region", "create", "memory", "--size", SIZE)
    _, old = rack.attach("memory")
    for page in EDGES:
        old.write(page, stamp("old", page, 1))
    rack.kill(*(REPLICAS if running else rack.pids))
    for replica in REPLICAS:
        (parts / replica).rename(rack.folder / f"{replica}.earlier")
    if running:
        # Running parts do not join a new log. They are restarted one by one, while the others still serve the old log's
        # task.
        rack.start(*REPLICAS)
        others = sorted(rack.pids.keys() - REPLICAS)
        for part in draw.sample(others, len(others)):
            score.check("5", not use_old_task(old), f"{context}: an old task read another's page")
            rack.kill(part, settle=0)
            rack.start(part)
    rack.call("up", "--detach")
    score.check("9", rack.go_on(), f"{context}: the rack is not sealed")
    rack.must("up", "--detach")
    rack.killed.clear()
    rack.heal()

    # These rounds repeat the steps taken under the lost log, and go beyond them, so that any reused id would collide.
    for round_ in range(3):
        for kind, name in [("volume", "disk"), ("region", "memory")]:
            rack.must(kind, "create", name, "--size", SIZE)
            task, disk = rack.attach(name)
            score.check(
                "9", all(disk.try_read(page) == BLANK for page in EDGES), f"{context}: a new {kind} is not blank"
            )
            for page in EDGES:
                disk.write(page, stamp("new", page, round_ + 1))
            disk.flush()
            score.check("5", not use_old_task(old), f"{context}: an old task read another's page")
            kept = all(disk.try_read(page) == stamp("new", page, round_ + 1) for page in EDGES)
            score.check("5", kept, f"{context}: an old task changed a new {kind}")
            groups = [extent["group"] for extent in rack.rows(f"{kind}s")[name]["extents"]]
            score.check("interface", max(groups) < 2**53, f"a double cannot hold the ids {groups}")
            rack.must("stop", task)
            rack.must(kind, "delete", name)

    rack.must("down")
    for replica in REPLICAS:
        shutil.rmtree(parts / replica)
        (rack.folder / f"{replica}.earlier").rename(parts / replica)
    # The disks have served another log since, so this one has gone back too.
    sealed = "is sealed" in rack.call("up", "--detach").stderr
    score.check("9", sealed, f"{context}: the earlier log serves unsealed")
    rack.must("controller", "proceed", "--accept-loss")
    rack.must("up", "--detach")
    volume.verify("2", context)
    wait_for(lambda: not rack.call("region", "delete", "memory").returncode, 10)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds / 2
    volume = Volume(rack, score)
    for running in itertools.cycle(draw.sample([False, True], 2)):
        if time.monotonic() > deadline:
            return
        lose_logs(rack, volume, draw, running)
