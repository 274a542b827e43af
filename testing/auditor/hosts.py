"""Records the answers of exports on every host of a rack, on one clock, while something else injects faults."""

import contextlib
import itertools
import json
import math
import random
import secrets
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException

from harness.driver import Json

from . import canaries, minorities
from .history import Op, late_acks, stamp, unfenced, unlinearizable, value_of
from .host_workload import TARGETS
from .moments import WINDOW, Reading, place
from .nbd import Disk, Refused
from .racer import HOT, look, overlaps, race
from .rack import AuditRack
from .scorecard import Scorecard
from .watcher import watching

TROUBLE = (RuntimeError, OSError, HTTPException, Refused, json.JSONDecodeError, subprocess.TimeoutExpired)
SENTINELS, FLUSHED_PAGES = 4, 32
now = time.monotonic_ns


def address_of(part: Json) -> str:
    return str(part["address"]).rpartition(":")[0]


def is_ours(part: Json, kind: str) -> bool:
    """Whether the part is of this kind and in rack 0, which is the only rack that the audit loads."""
    return bool(part["kind"] == kind and not part["rack"])


class Flusher:
    """Writes and flushes a volume, and checks that each new export of it reads nothing older than the last flush."""

    def __init__(self, rack: AuditRack, score: Scorecard, stop: threading.Event) -> None:
        self.rack, self.score, self.stop = rack, score, stop
        self.name, self.flushed, self.written = f"flushed-{secrets.token_hex(4)}", 0, 0
        rack.must("volume", "create", self.name, "--size", "1MiB")

    def turn(self) -> None:
        task, disk = self.rack.attach(self.name)
        try:
            for page in range(FLUSHED_PAGES):
                seen = value_of(self.name, page, disk.read(page))
                self.score.check("2", self.flushed <= seen <= self.written, f"{seen} after flush {self.flushed}")
                self.score.seen["unflushed pages that were dropped"] += seen < self.written - 1
            until = time.monotonic() + 3
            while time.monotonic() < until and not self.stop.is_set():
                self.written += 1
                for page in range(FLUSHED_PAGES):
                    disk.write(page, stamp(self.name, page, self.written))
                if self.written % 8 == 0:
                    disk.flush()
                    self.flushed = self.written
                    self.score.seen["flushes"] += 1
        finally:
            self.rack.call("stop", task)


class Recorder:
    def __init__(self, rack: AuditRack, score: Scorecard, port: int) -> None:
        self.rack, self.score, self.port = rack, score, port
        self.stop, self.pool, self.numbers = threading.Event(), ThreadPoolExecutor(256), itertools.count(1)
        self.loops: list[Future[None]] = []
        self.records: list[tuple[str, Future[tuple[list[Op], list[str]]]]] = []
        self.racing: dict[str, Future[tuple[list[Op], list[str]]]] = {}
        self.readings: dict[str, list[Reading]] = defaultdict(list)
        self.leaders: list[tuple[int, str | None]] = []
        self.first_seen: dict[int, int] = {}
        self.programs: dict[str, Json] = {}
        self.incarnations, self.homes = minorities.Incarnations(), dict[str, str]()
        self.sentinels: dict[str, tuple[int, list[str], float]] = {}

    def repeat(self, pause: float, step: Callable[..., None], *args: str) -> None:
        """Calls `step` in a loop on another thread, and ignores the errors that faults can cause."""

        def loop() -> None:
            while not self.stop.wait(pause):
                with contextlib.suppress(*TROUBLE):
                    step(*args)

        self.loops.append(self.pool.submit(loop))

    def ask(self, host: str, address: str) -> None:
        with contextlib.closing(HTTPConnection(address, self.port, timeout=1)) as connection:
            connection.connect()
            asked = now()
            connection.request("GET", f"/{self.incarnations.known(address)}")
            told = json.load(connection.getresponse())
        self.readings[host].append(Reading(asked, told["unix_ns"], now()))
        self.incarnations.hear(address, told["probes"], asked / 1e9, now() / 1e9)
        self.programs |= told["programs"]
        self.homes |= dict.fromkeys(told["exports"], address)
        for task, uris in told["exports"].items():
            for region, uri in uris.items():
                if uri not in self.racing or self.racing[uri].done():
                    args = (task, region, uri, next(self.numbers), lambda: not self.stop.wait(0.003), now)
                    self.racing[uri] = self.pool.submit(race, *args)
                    self.records.append((task, self.racing[uri]))

    def read_events(self) -> None:
        for event in self.rack.events("declared"):
            self.first_seen.setdefault(event["seq"], now())

    def find_leader(self) -> None:
        status = self.rack.status()
        leaders = [part["host"] for part in status["parts"] if part["role"] == "leader" and not status["stale"]]
        self.leaders.append((now(), leaders[0] if leaders else None))

    def keep_sentinel(self) -> None:
        """Keeps an export that must die if either of two memory blades or its processor blade dies, and never
        otherwise.
        """
        rack, name = self.rack, f"sentinel-{secrets.token_hex(4)}"
        live = [part for part in rack.status()["parts"] if is_ours(part, "memory") and part["state"] == "live"]
        blades = list({part["host"]: part["name"] for part in random.sample(live, len(live))}.values())[:2]
        rack.must("region", "create", name, "--size", "1MiB", "--on", ",".join(blades))
        try:
            idle = Disk(rack.export(name, [name], "--fate", "complete")[name])
            with watching({name: idle.socket}) as closed:
                since = json.loads(rack.must("events", "--json", "--rack", "0").splitlines()[-1])["seq"]
                status = rack.status()
                task, region = ({it["name"]: it for it in status[key]}.get(name, {}) for key in ("tasks", "regions"))
                if status["stale"] or task.get("state") != "running" or region.get("state") != "healthy":
                    return
                while not closed and not self.stop.wait(0.01):
                    pass
            heard = closed.get(name, math.inf) - (time.time_ns() - now())
            self.sentinels[name] = since, [*region["blades"], task["processor"]], heard
        finally:
            rack.call("stop", name)
            rack.call("region", "delete", name)

    def moment(self, event: Json) -> tuple[int, int] | None:
        """Returns bounds on the time at which a declaration was proposed, or None if the leader changed around then."""
        seen = self.first_seen[event["seq"]]
        before = [host for at, host in self.leaders if at < seen - WINDOW][-1:]
        hosts = {*before, *(host for at, host in self.leaders if abs(at - seen) <= WINDOW)}
        leader = hosts.pop() if len(hosts) == 1 else None
        return place(event["unix_ns"], seen, self.readings[leader]) if leader else None

    def judge_sentinels(self, events: list[Json]) -> None:
        for name, (since, needs, heard) in self.sentinels.items():
            due = [event for event in events if event["seq"] > since and event["part"] in needs][:1]
            named = {event["seq"] for event in events if name in event["tasks"]}
            self.score.check("7", named == {e["seq"] for e in due}, f"{name} needs {needs}, and was in {named}")
            self.score.check("4", (heard < math.inf) == bool(named), f"{name} was in {named}, and heard at {heard}")
            with_home = any(name in e["tasks"] and "-proc" in (e["part"] or "") and e["part"] in needs for e in events)
            if due and not with_home and (moment := self.moment(due[0])):
                self.score.notices_ms.append(delay := (heard - moment[0]) / 1e6)
                self.score.check("4t", delay <= 50, f"{name} heard of {due[0]['seq']} after {delay:.0f} ms")
            else:
                self.score.seen["notices that could not be timed"] += len(due)

    def judge_minorities(self, parts: list[Json], ops: list[Op]) -> None:
        def hosts(kind: str = "") -> list[str]:
            return [address_of(part) for part in parts if not kind or is_ours(part, kind)]

        account = minorities.Account(set(hosts()), hosts("controller"), set(hosts("storage")))
        self.incarnations.enter(account)
        for host in account.hosts:
            heard = any(it["host"] == host for it in account.answers) and host in self.homes.values()
            self.score.check("10", heard, f"{host} never told of an export and a probe: does `keep` run there?")
        (self.rack.folder / "probes.json").write_text(json.dumps([vars(account), self.homes], default=sorted))
        minorities.judge(account, self.score, [op for op in ops if TARGETS[op.region] == "volume"], self.homes)

    def judge(self, parts: list[Json]) -> None:
        rack, score = self.rack, self.score
        ops = [op for _, record in self.records for op in record.result()[0]]
        self.judge_minorities(parts, ops)
        for region, kind in TARGETS.items():
            try:
                task, disk = rack.attach(region)
                last = [op for page in set(HOT) for op in look(task, region, disk, page, now)]
            except TROUBLE as error:
                score.check("10", False, f"{region} cannot be read back: {error!r}")
                continue
            writes = [op for op in ops if op.write and op.region == region]
            score.tally("1" if kind == "region" else "2", len(last), unlinearizable(writes + last))
            ops += last
        self.read_events()
        events = [event for event in rack.events("declared") if event["seq"] in self.first_seen]
        # If a declaration's timestamp cannot be converted, the time at which we first saw it is still an upper bound.
        latest = {e["seq"]: (self.moment(e) or (0, self.first_seen[e["seq"]]))[1] for e in events}
        declared = {task: latest[event["seq"]] for event in events for task in event["tasks"]}
        (rack.folder / "record.json").write_text(json.dumps([ops, declared, self.first_seen, self.sentinels]))
        score.tally("3", len(ops), unlinearizable(ops))
        score.tally("4", sum(op.task in declared for op in ops), late_acks(ops, declared))
        score.tally("5", sum(op.task in declared and op.end == math.inf for op in ops), unfenced(ops, declared))
        score.seen.update({"declarations": len(latest), "overlapping writes": overlaps(ops)})
        self.judge_sentinels(events)

        rows = rack.rows("tasks")
        refused = {task for task, record in self.records if "refused" in record.result()[1]}
        for task in ({task for task, _ in self.records} | set(self.programs)) & set(rows):
            dead = [event["part"] for event in events if task in event["tasks"]]
            # A host that loses power kills its processes in turn, so its processor blade may see a task crash.
            lost_processor = [latest[event["seq"]] for event in events if event["part"] == rows[task]["processor"]]
            crashed = dead == [None] and any(0 <= at - declared[task] < 5 * WINDOW for at in lost_processor)
            score.check("7", not dead or crashed or rows[task]["processor"] in dead, f"{task} died with {dead} alone")
            score.check("7", dead or task not in refused, f"{task} got an error, and was not declared")
        for name, end in self.programs.items():
            score.tally("8", end["rounds"], [f"{name} read a wrong page"] * end["wrong"])
            right = end["status"] == (123 if name in declared else 0) or (end["status"] == 125 and not end["rounds"])
            score.check("8", right and (end["said"] or not end["status"]), f"{name}: {end}")
            score.seen[f"programs that ended with {end['status']}"] += 1
            score.seen["programs refused for want of a majority"] += end["status"] == 125 and "majority" in end["said"]


def record(rack: AuditRack, score: Scorecard, port: int, seconds: float, only: str | None) -> None:
    rack.heal()
    recorder, parts = Recorder(rack, score, port), rack.status()["parts"]
    flusher = Flusher(rack, score, recorder.stop)
    # One volume's flush syncs a whole blade, which leaves the others little to lose.
    patterns = [pattern for pattern in canaries.PAUSES if (only, pattern) != ("unflushed", "flushing")]
    watch = [canaries.Canary(rack, score, recorder.stop, pattern) for pattern in patterns]
    for step in [canary.turn for canary in watch] + [flusher.turn] * (only != "unflushed"):
        recorder.repeat(0.1, step)
    if not only:
        for name, kind in TARGETS.items():
            rack.must(kind, "create", name, "--size", "1MiB")
        for host, address in {part["host"]: address_of(part) for part in parts}.items():
            recorder.repeat(0.1, recorder.ask, host, address)
        for step in [recorder.read_events, recorder.find_leader, *[recorder.keep_sentinel] * SENTINELS]:
            recorder.repeat(0.1, step)
    print("recording", flush=True)
    time.sleep(seconds)
    recorder.stop.set()
    for loop in recorder.loops:
        loop.result()
    try:
        rack.heal()
        flusher.turn()
        for canary in watch:
            canary.turn()
        scrub = rack.call("scrub")
        score.check("1", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
        score.check("10", True, "")
    except TROUBLE as error:
        score.check("10", False, f"the rack did not resume: {error!r}")
    intervals = [interval for canary in watch for interval in canary.intervals]
    (rack.folder / "spells.json").write_text(json.dumps([vars(interval) for interval in intervals]))
    canaries.judge(intervals, rack.events("declared"), score)
    if not only:
        recorder.judge(parts)
