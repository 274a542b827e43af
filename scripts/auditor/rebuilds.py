"""A second fault in the middle of a slow rebuild or drain, under writes and trims."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver import wait_for

from .history import stamp, value_of
from .nbd import Disk, Refused
from .rack import EXTENT, SIZE, AuditRack
from .scorecard import Scorecard

# About two seconds of copying in each of two extents, at the class's pace.
PAGES = range(EXTENT - 512, EXTENT + 512)


def scribble(name: str, disk: Disk, allowed: dict[int, set[int]], stop: threading.Event) -> bool:
    """Keeps what each page may hold up to date. False if a request failed."""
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
    story = f"{kind} {name}: {first} {leaving}, then {fault} {second}"
    with ThreadPoolExecutor() as threads:
        writer = threads.submit(scribble, name, disk, allowed, stop)
        try:
            if first == "drain":
                rack.must("drain", leaving, "--no-wait")
            else:
                rack.kill(leaving)
            score.check("10", wait_for(lambda: extent()["rebuilding_on"], 30), f"{story}: no rebuild began")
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

    # Only the death of memory's last copy may cost anything, and then the region must say so.
    last_copy = (first, fault, victim) == ("kill", "kill", source)
    topic = "1" if kind == "region" else "2"
    if rack.rows(f"{kind}s")[name]["state"] == "lost":
        score.check(topic, last_copy and kind == "region", f"{story}: lost")
        score.check("3", not any(disk.try_read(page) for page in PAGES[::64]), f"{story}: lost, and answers")
    else:
        score.check("10", writer.result() or last_copy, f"{story}: a request failed")
        reader, disk = rack.attach(name)
        seen = {page: value_of(name, page, disk.read(page)) for page in PAGES}
        wrong = [f"{story}: page {page} gave {value}" for page, value in seen.items() if value not in allowed[page]]
        score.tally(topic, len(PAGES), wrong)
        score.check(topic, rack.call("scrub").returncode == 0, f"{story}: the copies differ")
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
