"""Pauses, stops or kills all storage blades at once, with or without the switch, while volumes have unflushed writes.
"""

import contextlib
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.driver import send, wait_for

from . import canaries
from .nbd import Refused
from .rack import AuditRack
from .scorecard import Scorecard

PATTERNS = ["busy", "idle", "clean"]
SWITCH = ["first", "meanwhile", "afterwards", "never"]


def inject_faults(rack: AuditRack, draw: random.Random, how: str, switch: str) -> None:
    blades = [name for name, part in rack.rows("parts").items() if part["kind"] == "storage"]
    active = rack.having("active")
    if switch == "first":
        rack.pause(active)
    if how == "paused":
        rack.pause(*blades)
    elif how == "killed":
        rack.kill(*blades)
    else:
        for blade in blades:
            send(rack.pids[blade], signal.SIGTERM)
        rack.killed |= set(blades)
    time.sleep(draw.choice([0.02, 1.5]))
    if switch in ("first", "meanwhile"):
        rack.kill(active)
    time.sleep(1.5)
    rack.resume()
    if switch == "afterwards":
        if how != "paused":
            rack.start(*blades)
        time.sleep(draw.choice([0, 0.01, 0.05, 0.3]))
        rack.kill(active)
    rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, stop = time.monotonic() + seconds, threading.Event()
    watch = [canaries.Canary(rack, score, stop, pattern) for pattern in PATTERNS]
    cases = list(itertools.product(["paused", "stopped", "killed"], SWITCH))

    def keep(canary: canaries.Canary) -> None:
        while not stop.wait(0.1):
            with contextlib.suppress(RuntimeError, OSError, Refused):
                canary.turn()

    def all_have_read() -> bool:
        """Waits until each canary has completed another round, so that any failure caused by the last fault has shown.
        """
        rounds = [canary.rounds for canary in watch]
        return wait_for(lambda: all(canary.rounds > then for canary, then in zip(watch, rounds, strict=True)))

    with ThreadPoolExecutor() as threads:
        futures = [threads.submit(keep, canary) for canary in watch]
        try:
            all_have_read()
            for how, switch in itertools.cycle(draw.sample(cases, len(cases))):
                if time.monotonic() > deadline:
                    break
                rack.log(f"storage {how}, switch {switch}")
                inject_faults(rack, draw, how, switch)
                score.check("10", all_have_read(), f"storage {how}, switch {switch}: a volume did not resume")
                score.seen[f"all storage {how}"] += 1
        finally:
            stop.set()
    for future, canary in zip(futures, watch, strict=True):
        future.result()
        canary.turn()
    intervals = [interval for canary in watch for interval in canary.intervals]
    (rack.folder / "spells.json").write_text(json.dumps([vars(interval) for interval in intervals]))
    canaries.judge(intervals, rack.events("declared"), score)
