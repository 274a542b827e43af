"""Builds random graphs of exports and regions of every class, and compares several deaths in each with the oracle.

Between deaths, regions are untainted or reset under the surviving exports, and the switch may fail over. This tests
that dropped edges do not reappear. Short jobs also run, and either fail or exit cleanly, which derives one region from
another.
"""

import itertools
import math
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.driver import send, wait_for

from .dependencies import TASK_CLASSES, Copies, Dependencies, Links, Task
from .history import Op, late_acks, stamp, value_of
from .nbd import Disk, Refused
from .rack import EDGES, MEMORY, PROCESSORS, SIZE, AuditRack
from .scorecard import Scorecard
from .watcher import watching

REGION_CLASSES = ["tainted", "tainted", "tainted", "mirrored", "unmirrored", "triple"]
TASKS, REGIONS, ROUNDS, JOBS = 8, 5, 4, 3
BUSY_PAGE = 7  # The page that is in flight at a death, whose contents may fall either way.


class Graph:
    def __init__(self, rack: AuditRack, score: Scorecard, draw: random.Random, label: str) -> None:
        self.rack, self.score, self.draw, self.label = rack, score, draw, label
        self.serial = itertools.count(1)
        self.fates = {f"{label}r{i}": draw.choice(REGION_CLASSES) for i in range(REGIONS)}
        self.contents = {name: dict.fromkeys(EDGES, 0) for name in self.fates}
        self.taintable = {name for name, fate in self.fates.items() if fate == "tainted"}
        self.history = Dependencies(self.fates, self.taintable)
        self.tasks = self.history.running
        self.uris: dict[str, dict[str, str]] = {}
        for name, fate in self.fates.items():
            where = draw.choice([[], ["--spread"], ["--on", draw.choice(MEMORY)]])
            rack.must("region", "create", name, "--size", SIZE, "--fate", fate, *where)

    def populate(self) -> None:
        draw = self.draw
        while len(self.tasks) < TASKS:
            name, mapped = f"{self.label}t{next(self.serial)}", draw.sample(list(self.fates), draw.randint(1, 3))
            group = draw.choice([None, None, None, None, f"{self.label}a", f"{self.label}b"])
            task = Task(draw.choice(list(TASK_CLASSES)), draw.choice(PROCESSORS), group, set(mapped))
            options = ["--fate", task.fate, "--on", task.processor, *(["--group", group] if group else [])]
            self.uris[name] = self.rack.export(name, mapped, *options)
            self.history.start(name, task)
        for name in self.tasks:
            for region, uri in self.uris[name].items():
                page, action = draw.choice(EDGES), draw.choice(["", "", "", "read", "read", "write", "write", "trim"])
                if action == "read":
                    self.compare(region, page, Disk(uri).try_read(page))
                    self.history.touch(name, region, write=False)
                elif action:
                    value = self.contents[region][page] = next(self.serial) if action == "write" else 0
                    Disk(uri).write(page, stamp(region, page, value)) if value else Disk(uri).trim(page)
                    self.history.touch(name, region, write=True)

    def copies(self) -> Copies:
        rows = self.rack.rows("regions").items()
        return {name: [set(extent["blades"]) for extent in row["extents"]] for name, row in rows}

    def check_links(self, context: str) -> None:
        def shown() -> Links:
            rows = self.rack.rows("regions").items()
            return {(source, name) for name, row in rows for source in row["derived_from"]}

        links = self.history.links()
        right = wait_for(lambda: shown() == links, 5)
        self.score.check("7", right, f"{context}: the links are {shown()}, not {links}")

    def end_cleanly(self, name: str) -> None:
        ended = self.history.close(name)
        self.score.seen["clean ends that left derived output"] += bool(self.history.links())
        self.check_links(f"after {name}, {ended}")

    def job(self) -> bool:
        """Runs a program that copies a page between regions, and checks the effects of its exit.

        Returns False if the graph cannot be used any further.
        """
        rack, draw, began = self.rack, self.draw, time.time_ns()
        name, status = f"{self.label}j{next(self.serial)}", draw.choice([0, 0, 3])
        source, output = draw.sample(sorted(self.taintable if len(self.taintable) > 1 else self.fates), 2)
        fate = draw.choice([*TASK_CLASSES, "tainted", "tainted"])
        self.history.start(name, Task(fate, PROCESSORS[0], None, {source, output}, {source}, {output}))
        failed, broken = self.history.domain(self.copies(), set(), exiting=(name, status))
        files = [rack.folder / "source", rack.folder / "output"]
        copy = f"dd if={files[0]} of={files[1]} bs=4096 count=1 seek={BUSY_PAGE} conv=notrunc; exit {status}"
        maps = ["--map", f"{source}:{files[0]}", "--map", f"{output}:{files[1]}"]
        done = rack.call("run", "--name", name, "--fate", fate, "--local", "16MiB", *maps, "--", "sh", "-c", copy)
        context = f"{name} of class {fate} exited with {status}"
        self.score.check("interface", done.returncode == status, f"{context}, and `run` with {done.returncode}")
        wait_for(lambda: failed <= rack.deaths(began).keys(), 5)
        events = rack.events("declared", began)
        if any(event["part"] in (*MEMORY, *PROCESSORS) for event in events):
            return False
        found = (set(rack.deaths(began)), {region for event in events for region in event["regions"]})
        self.score.check("7", found == (failed, broken), f"{context}: {found} went down, not {(failed, broken)}")
        if found != (failed, broken):
            return False
        if failed:
            self.score.seen["jobs that failed by their status"] += 1
            self.history.declare(failed, broken)
            self.repair(broken, set())
        else:
            self.end_cleanly(name)
        return True

    def compare(self, region: str, page: int, data: bytes | None) -> None:
        seen, wanted = data and value_of(region, page, data), self.contents[region][page]
        self.score.check("regions", seen == wanted, f"{region} page {page} gave {seen}, not {wanted}")

    def keep_busy(self, name: str, region: str, disk: Disk, stop: threading.Event) -> list[Op]:
        """Repeats an access that the task has already made, so that racing with the death cannot change the domain."""
        ops, write = [], region in self.tasks[name].wrote
        while not stop.wait(0.005):
            start = time.time_ns()
            try:
                disk.write(BUSY_PAGE, stamp(region, BUSY_PAGE, 1)) if write else disk.read(BUSY_PAGE)
            except (Refused, ConnectionError):
                break
            ops.append(Op(name, region, BUSY_PAGE, write, 1, start, time.time_ns()))
        return ops

    def death(self) -> bool:
        """Causes one death and checks its domain. Returns False if the graph cannot be used any further.

        That is also the case if another part died by itself, since the record cannot order the two deaths.
        """
        rack, score, draw = self.rack, self.score, self.draw
        for _ in range(JOBS):
            self.populate()
            if not self.job():
                return False
        began, tasks = time.time_ns(), self.tasks
        self.populate()
        rack.must("stop", stopped := draw.choice(list(tasks)))
        self.end_cleanly(stopped)
        if draw.random() < 0.5:
            score.seen[f"domains after a {rack.rearrange(draw, list(self.fates))}"] += 1
        failover = draw.choice(["none", "before", "during", "cold"])
        if failover in ("before", "cold"):
            rack.kill(rack.having("active"), *([rack.having("standby")] if failover == "cold" else []))
            rack.heal()
        status, regions = rack.status(), self.copies()
        cause = draw.choice(["memory", "two memory", "processor", "crash", "crash", "paused processor"])
        pool = list(tasks) if cause == "crash" else MEMORY if "memory" in cause else PROCESSORS
        dead = set(draw.sample(pool, 2 if cause == "two memory" else 1))
        failed, broken = self.history.domain(regions, dead)
        lost = {name for name, extents in regions.items() if any(blades <= dead for blades in extents)}
        written = {region for name in failed for region in tasks[name].wrote}
        score.seen["domains that grew through derived output"] += bool(broken - lost - written)
        context = f"{cause} {sorted(dead)}, failover {failover}"
        rack.log(f"{context}: {tasks} {regions} {self.history.links()}")
        score.seen[f"domains, failover {failover}"] += 1
        guess = rack.what_if(*(["--task"] if cause == "crash" else []), *dead)
        switch = [rack.having("active")] if failover == "during" else []

        stop, core_waits = threading.Event(), dict[str, int]()
        idle = {name: Disk(next(iter(self.uris[name].values()))) for name in tasks}
        with (
            watching({name: disk.socket for name, disk in idle.items()}, core_waits) as closed,
            ThreadPoolExecutor(4 * TASKS) as threads,
        ):
            try:
                edges = [(name, region) for name, task in tasks.items() for region in sorted(task.read | task.wrote)]
                # Only some edges are busy: a retry would tell a new switch of an edge that it had failed to rebuild.
                busy = [
                    threads.submit(self.keep_busy, name, region, Disk(self.uris[name][region]), stop)
                    for name, region in draw.sample(edges, len(edges) // 3)
                ]
                time.sleep(0.05)
                if cause == "crash":
                    rack.kill(*switch, settle=0)
                    send(next(row["pid"] for row in status["tasks"] if row["name"] in dead), signal.SIGKILL)
                elif cause == "paused processor":
                    rack.pause(*dead)
                    rack.kill(*switch, settle=2)
                else:
                    rack.kill(*dead, *switch)

                def declared_dead() -> set[str]:
                    return {who for e in rack.events("declared", began) for who in [e["part"], *e["tasks"]]}

                score.check("10", wait_for(lambda: dead <= declared_dead()), f"{context}: never declared")
                rack.resume()
                wait_for(lambda: failed <= closed.keys(), 5)
                rack.heal()
            finally:
                stop.set()

        events, declared = rack.events("declared", began), rack.deaths(began)
        unprovoked = {event["part"] for event in events} & {*MEMORY, *PROCESSORS} - dead
        score.check("7", not unprovoked, f"{context}: {sorted(unprovoked)} died with no fault")
        if unprovoked:
            return False
        score.check("7", guess == (failed, broken), f"{context}: what-if said {guess}, not {(failed, broken)}")
        broke = {region for event in events for region in event["regions"]}
        rows, states = rack.rows("tasks"), rack.rows("regions")
        for name in tasks:
            got = (name in declared, rows[name]["state"] == "failed", name in closed)
            score.check("7", got == (name in failed,) * 3, f"{context}: {name} (declared, failed, closed) = {got}")
        for name in regions:
            found = (name in broke, states[name]["state"] in ("tainted", "lost"))
            score.check("7", found == (name in broken,) * 2, f"{context}: {name} (declared, broken) = {found}")
        ops = [op for future in busy for op in future.result()]
        score.tally("4", sum(op.task in declared for op in ops), late_acks(ops, declared))
        delivered = rack.deliveries()
        for name, at in declared.items():
            score.check("4", name in closed, f"{context}: {name} got no notice")
            score.check("interface", name in rack.call("why", name).stdout, f"`why {name}` does not explain")
            if not (cause == "paused processor" and tasks[name].processor in dead):
                score.notices_ms.append(delay := (closed.get(name, math.inf) - at) / 1e6)
                timing = (
                    f"{name} heard after {delay:.0f} ms; the rack delivered the notice after "
                    f"{(delivered.get(name, math.nan) - at) / 1e6:.0f} ms, and the task waited "
                    f"{core_waits.get(name, math.nan) / 1e6:.0f} ms for a core"
                )
                rack.log(timing)
                score.check("4t", delay <= 50, f"{context}: {timing}")
        self.history.declare(declared, broke)
        self.repair(broke, lost)
        return set(declared) == failed

    def repair(self, broken: set[str], lost: set[str]) -> None:
        """Untaints or resets each broken region under a running export, and also resets one random region."""
        rack, score = self.rack, self.score
        uris = rack.export(canary := f"{self.label}w{next(self.serial)}", list(self.fates), "--fate", "independent")
        extra = self.draw.choice(list(self.fates))
        for region, uri in uris.items():
            disk = Disk(uri)
            if region in broken:
                answers = [disk.try_read(page) for page in EDGES]
                score.check("regions", not any(answers), f"{region} is broken, and answered")
            if region in lost:
                score.check("regions", rack.call("region", "untaint", region).returncode, f"untainted lost {region}")
            if region in broken or region == extra:
                reset = region in lost or region == extra
                rack.must("region", "reset" if reset else "untaint", region)
                if reset:
                    self.contents[region] = dict.fromkeys(EDGES, 0)
                self.history.heal(region)
            for page in EDGES:
                self.compare(region, page, disk.try_read(page))
        rack.must("stop", canary)
        self.check_links(f"after mending {broken} and {extra}")
        rack.heal()

    def tear_down(self) -> None:
        """Stops every task, and deletes the regions."""
        for name, row in self.rack.rows("tasks").items():
            if row["state"] == "running":
                self.rack.call("stop", name)
        for region in self.fates:
            self.rack.must("region", "delete", region)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    for number in itertools.count():
        graph = Graph(rack, score, draw, f"g{number}")
        for _ in range(ROUNDS):
            if time.monotonic() > deadline:
                return
            if not graph.death():
                break
        began = time.time_ns()
        graph.tear_down()
        crashes = [event for event in rack.events("declared", began) if event["part"] is None]
        score.check("7", not crashes, f"a clean stop was declared a crash: {crashes}")
