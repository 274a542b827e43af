"""Resets a region repeatedly under racing writers, whose requests are delayed and retried because of faults."""

import itertools
import math
import random
import threading
import time
from bisect import bisect_left, bisect_right
from concurrent.futures import ThreadPoolExecutor

from .history import Op, unlinearizable
from .racer import race
from .rack import PROCESSORS, AuditRack
from .scorecard import Scorecard


def misplaced(ops: list[Op], resets: list[tuple[int, int]]) -> list[str]:
    """Describes each read of a value that a reset had destroyed, and each read of zeros after a newer write."""
    starts, ends = [start for start, _ in resets], [end for _, end in resets]
    shown: dict[tuple[int, int], float] = {}
    filled: dict[tuple[int, int], float] = {}
    for op in ops:
        shown[op.page, op.value] = min(shown.get((op.page, op.value), math.inf), op.end)
        if op.value:
            era = op.page, bisect_left(ends, op.start)
            filled[era] = min(filled.get(era, math.inf), op.end)
    complaints = []
    for op in (op for op in ops if not op.write):
        if op.value and bisect_right(starts, shown[op.page, op.value]) < bisect_left(ends, op.start):
            complaints.append(f"a value showed on both sides of a reset: {op}")
        if not op.value and filled.get((op.page, bisect_right(starts, op.end)), math.inf) < op.start:
            complaints.append(f"zeros, with no reset since the last write: {op}")
    return complaints


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, stop, resets = time.monotonic() + seconds, threading.Event(), list[tuple[int, int]]()
    rack.must("region", "create", "board", "--size", "1MiB")
    with ThreadPoolExecutor(len(PROCESSORS)) as threads:
        racers = []
        for number, home in enumerate(PROCESSORS, 1):
            uri = rack.export(task := f"racer{number}", ["board"], "--on", home, "--fate", "independent")["board"]
            racers.append(threads.submit(race, task, "board", uri, number, lambda: not stop.wait(0.002)))
        try:
            for fault in itertools.cycle(["no fault", "a slow copy", "a failover", "the loss of every copy"]):
                if time.monotonic() > deadline:
                    break
                blades, active = rack.rows("regions")["board"]["blades"], rack.having("active")
                if fault == "the loss of every copy":
                    rack.kill(*blades)
                    rack.heal()
                elif fault != "no fault":
                    rack.pause(draw.choice(blades))
                if fault == "a failover":
                    rack.kill(active, settle=0)
                began = time.time_ns()
                rack.must("region", "reset", "board")
                resets.append((began, time.time_ns()))
                rack.heal()
                score.seen[f"resets after {fault}"] += 1
                time.sleep(0.3)
        finally:
            stop.set()
    ops = [op for racer in racers for op in racer.result()[0]]
    score.tally("3", len(ops), unlinearizable(op for op in ops if op.value) + misplaced(ops, resets))
    score.check("10", not any("silent" in racer.result()[1] for racer in racers), "a request got no answer")
    events = rack.events("declared")
    score.check("7", not any(e["tasks"] and e["part"] not in PROCESSORS for e in events), "a survivor was ended")
