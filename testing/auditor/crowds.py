"""Races many tasks on three hot pages while parts and tasks fail, and the rack moves neighbouring regions away."""

import itertools
import math
import multiprocessing
import random
import signal
import time
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

from harness.driver import send

from .history import Op, late_acks, unfenced, unlinearizable
from .racer import HOT, look, overlaps, race
from .rack import PROCESSORS, AuditRack
from .scorecard import Scorecard
from .storm import inject_faults

OPTIONS = ["--busy-rate", "10", "--memory", "6"]
RACER_REGIONS = ["hot"] * 8 + ["near", "near", "far", "far"]
CALM = 14  # Seconds without a fault, in which the rack may move a region off a pipeline and off a blade.
Record = tuple[list[Op], list[str]]


def client(task: str, region: str, uri: str, number: int, stop: Path) -> Record:
    """Runs one racer. All racers pause and run at the same times, which gives many races in a small record."""

    def going() -> bool:
        if (phase := time.time() % 0.05) > 0.008:
            time.sleep(0.05 - phase)
            return not stop.exists()
        return True

    return race(task, region, uri, number, going)


class Crowd:
    def __init__(self, rack: AuditRack, pool: ProcessPoolExecutor) -> None:
        self.rack, self.pool, self.stop = rack, pool, rack.folder / "stop"
        self.records: dict[str, Future[Record]] = {}
        self.current_tasks: dict[int, str] = {}
        self.homes: dict[str, str] = {}
        self.crashed: set[str] = set()

    def replenish(self) -> None:
        for index, region in enumerate(RACER_REGIONS):
            if index not in self.current_tasks or self.records[self.current_tasks[index]].done():
                task = self.current_tasks[index] = f"racer{len(self.records)}"
                self.homes[task] = PROCESSORS[index % len(PROCESSORS)]
                uri = self.rack.export(task, [region], "--on", self.homes[task])[region]
                self.records[task] = self.pool.submit(client, task, region, uri, len(self.records), self.stop)

    def crash_writers(self, draw: random.Random) -> None:
        """Kills tasks while their writes wait for a paused copy, with other tasks' writes queued behind them."""
        rows = self.rack.rows("tasks")
        self.rack.pause(draw.choice(self.rack.rows("regions")["hot"]["blades"]))
        time.sleep(0.06)
        for index in draw.sample(range(RACER_REGIONS.count("hot")), 3):
            if pid := rows[self.current_tasks[index]]["pid"]:
                self.crashed.add(self.current_tasks[index])
                send(pid, signal.SIGKILL)
        time.sleep(draw.choice([0.002, 0.02, 0.1]))
        if draw.random() < 0.3:
            self.rack.kill(self.rack.having("active"), settle=0)
        self.rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    # The rack assigns pipelines and blades in rotation, so the unused regions in between make the used ones share them.
    for name in ["hot", "gap0", "near", "gap1", "far"]:
        rack.must("region", "create", name, "--size", "1MiB")
    with ProcessPoolExecutor(len(RACER_REGIONS), multiprocessing.get_context("spawn")) as pool:
        crowd = Crowd(rack, pool)
        try:
            crowd.replenish()
            time.sleep(CALM)
            for kind in itertools.cycle(["tasks", "memory", "tasks", "active", "tasks", "processor"]):
                if time.monotonic() > deadline:
                    break
                if kind == "tasks":
                    crowd.crash_writers(draw)
                else:
                    inject_faults(rack, score, draw, [kind], rack.rows("regions")["hot"]["blades"])
                crowd.replenish()
                time.sleep(draw.choice([0.3, 0.3, 4]))
                scrub = rack.call("scrub")
                score.check("1", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
        finally:
            crowd.stop.touch()
    ops = [op for record in crowd.records.values() for op in record.result()[0]]
    for region in sorted(set(RACER_REGIONS)):
        task, disk = rack.attach(region)
        last = [op for page in set(HOT) for op in look(task, region, disk, page)]
        score.tally("1", len(last), unlinearizable([op for op in ops if op.write and op.region == region] + last))
        ops += last

    declared, events = rack.deaths(), rack.events("declared")
    score.tally("3", len(ops), unlinearizable(ops))
    score.tally("4", sum(op.task in declared for op in ops), late_acks(ops, declared))
    score.tally("5", sum(op.task in declared and op.end == math.inf for op in ops), unfenced(ops, declared))
    for task, home in crowd.homes.items():
        doomed = task in crowd.crashed or any(task in event["tasks"] and event["part"] == home for event in events)
        got = (task in declared, bool(crowd.records[task].result()[1]))
        score.check("7", got == (doomed, doomed), f"{task} (declared, got an error) = {got}")
    score.seen["overlapping writes"] += overlaps(ops)
    moves = [event["cause"] for event in rack.events("balanced")]
    for place in ("pipeline", "memory blade"):
        score.seen[f"regions moved by the rack to a {place}"] += sum(f"to {place}" in move for move in moves)
