"""Injects a second fault in the middle of a slow rebuild or drain, while a client writes and trims."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.driver import wait_for

from .history import stamp, value_of
from .nbd import Disk, Refused
from .rack import EXTENT, SIZE, AuditRack
from .scorecard import Scorecard

# About two seconds of copying in each of two extents, at the class's pace.
PAGES = range(EXTENT - 512, EXTENT + 512)


def keep_writing(name: str, disk: Disk, allowed: dict[int, set[int]], stop: threading.Event) -> bool:
    """Writes and trims random pages, and tracks the values that each may hold in `allowed`. Returns False if a request
    fails.
    """
    for serial in itertools.count(2):
        if stop.wait(0.002):
            break
        page, value = random.choice(PAGES), serial if serial % 5 else 0
        allowed[page].add(value)
        try:
            disk.write(page, stamp(name, page, value)) if value else disk.trim(page)
            disk.flush()
        except (Refused, ConnectionError):
            return False
        allowed[page] = {value}
    return True


def interrupt(rack: AuditRack, score: Scorecard, draw: random.Random, kind: str, name: str) -> None:
    rack.must(kind, "create", name, "--size", SIZE, "--fate", "slow")
    task, disk = rack.attach(name)
    disk.write(PAGES[0], b"".join(stamp(name, page, 1) for page in PAGES))
    disk.flush()
    allowed, stop = {page: {1} for page in PAGES}, threading.Event()

    def extent() -> dict[str, str]:
        first: dict[str, str] = rack.rows(f"{kind}s")[name]["extents"][0]
        return first

    leaving, source = draw.sample(list(extent()["blades"]), 2)
    first, second = draw.choice(["kill", "drain"]), draw.choice(["source", "target", "active", "leader", "leaving"])
    fault = draw.choice(["kill", "pause"])
    context = f"{kind} {name}: {first} {leaving}, then {fault} {second}"
    with ThreadPoolExecutor() as threads:
        writer = threads.submit(keep_writing, name, disk, allowed, stop)
        try:
            if first == "drain":
                rack.must("drain", leaving, "--no-wait")
            else:
                rack.kill(leaving)
            score.check("10", wait_for(lambda: extent()["rebuilding_on"], 30), f"{context}: no rebuild began")
            blades = {"source": source, "target": extent()["rebuilding_on"] or source, "leaving": leaving}
            victim = blades.get(second) or rack.having(second)
            time.sleep(draw.uniform(0, 1.5))
            if victim in rack.killed:
                rack.start(victim)
            elif fault == "pause":
                rack.pause(victim)
                time.sleep(2)
            else:
                rack.kill(victim)
            rack.heal()
        finally:
            stop.set()
    if first == "drain":
        rack.must("undrain", leaving)
    score.seen[f"{kind} rebuilds interrupted"] += 1

    # Data may be lost only if a region's last copy died, and the region must then be reported as lost.
    last_copy = (first, fault, victim) == ("kill", "kill", source)
    topic = "1" if kind == "region" else "2"
    if rack.rows(f"{kind}s")[name]["state"] == "lost":
        score.check(topic, last_copy and kind == "region", f"{context}: lost")
        score.check("3", not any(disk.try_read(page) for page in PAGES[::64]), f"{context}: lost, and answers")
    else:
        score.check("10", writer.result() or last_copy, f"{context}: a request failed")
        reader, disk = rack.attach(name)
        seen = {page: value_of(name, page, disk.read(page)) for page in PAGES}
        wrong = [f"{context}: page {page} gave {value}" for page, value in seen.items() if value not in allowed[page]]
        score.tally(topic, len(PAGES), wrong)
        score.check(topic, rack.call("scrub").returncode == 0, f"{context}: the copies differ")
        rack.must("stop", reader)
    rack.call("stop", task)
    rack.must(kind, "delete", name)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    for number, kind in enumerate(itertools.cycle(["region", "volume", "region"])):
        if time.monotonic() > deadline:
            return
        rack.heal()
        interrupt(rack, score, draw, kind, f"slow{number}")
