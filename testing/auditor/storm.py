"""Racing NBD clients, a self-checking program and Redis, while one or two parts at a time fail."""

import hashlib
import itertools
import json
import math
import random
import socket
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from harness.driver import wait_for

from .history import Op, late_acks, stamp, unfenced, unlinearizable, value_of
from .nbd import PAGE, Disk, Refused
from .rack import EDGES, PROCESSORS, SIZE, AuditRack, Program
from .scorecard import Scorecard

TARGETS = {"two": ("region", "mirrored"), "three": ("region", "triple"), "disk": ("volume", "mirrored")}
KINDS = ["memory", "storage", "processor", "active", "leader", "standby", "follower"]
KEYS = 8000


class Load:
    """Clients that record their requests and answers. `replenish` replaces the ones that have died."""

    def __init__(self, rack: AuditRack, score: Scorecard) -> None:
        self.rack, self.score = rack, score
        self.ops: list[Op] = []
        self.serial = itertools.count(1)
        self.stop = threading.Event()
        self.pool = ThreadPoolExecutor(64)
        self.clients: list[Future[None]] = []
        self.exports: dict[str, tuple[str, Future[None]]] = {}
        self.programs: list[Program] = []
        self.redis: tuple[Program, Future[None]] | None = None
        self.homes: dict[str, str] = {}
        self.refused: set[str] = set()
        self.stopped: set[str] = set()  # Tasks that the operator stopped, with their processor blade.

    def name(self, prefix: str, processor: str) -> str:
        name = f"{prefix}{next(self.serial)}"
        self.homes[name] = processor
        return name

    def replenish(self, draw: random.Random) -> None:
        for processor in PROCESSORS:
            if processor not in self.exports or self.exports[processor][1].done():
                task = self.name("export", processor)
                for target, uri in self.rack.export(task, list(TARGETS), "--on", processor).items():
                    self.clients.append(self.pool.submit(self.use, task, target, Disk(uri)))
                self.exports[processor] = task, self.clients[-1]
        processor = draw.choice(PROCESSORS)
        if not self.programs or self.programs[-1].process.poll() is not None:
            self.programs.append(Program(self.rack, self.name("program", processor), "--on", processor))
        self.score.check("10", self.programs[-1].progresses(), "the program did not resume")
        if not self.redis or self.redis[1].done():
            name = self.name("redis", processor)
            path = str(self.rack.folder / f"{name}.sock")
            command = ["redis-server", "--port", "0", "--unixsocket", path, "--dir", str(self.rack.folder)]
            server = Program(self.rack, name, "--on", processor, command=[*command, "--dbfilename", f"{name}.rdb"])
            link = socket.socket(socket.AF_UNIX)
            if not wait_for(lambda: link.connect_ex(path) == 0):
                raise RuntimeError(f"{name} did not start")
            self.clients.append(self.pool.submit(self.use_redis, name, link))
            self.redis = server, self.clients[-1]

    def use(self, task: str, target: str, disk: Disk) -> None:
        """Reads and writes the few pages at the boundaries of extents, often with one request across a boundary."""
        while not self.stop.wait(0.003):
            first = random.choice(EDGES)
            pages = range(first, first + (random.choice((1, 2)) if first + 1 in EDGES else 1))
            value = next(self.serial) if random.random() < 0.4 else None
            start, end = time.time_ns(), math.inf
            try:
                if value:
                    disk.write(first, b"".join(stamp(target, page, value) for page in pages))
                    end = time.time_ns()
                    if value % 16 == 0:
                        disk.flush()
                else:
                    data = disk.read(first, len(pages))
                    end = time.time_ns()
                    for at, page in enumerate(pages):
                        seen = value_of(target, page, data[at * PAGE : (at + 1) * PAGE])
                        self.ops.append(Op(task, target, page, False, seen, start, end))
            except Refused:
                self.refused.add(task)
            except ConnectionError:
                self.refused.add(task)
                return
            finally:
                if value:
                    self.ops.extend([Op(task, target, page, True, value, start, end) for page in pages])

    def use_redis(self, name: str, link: socket.socket) -> None:
        """Checks every answer against a model, with a BGSAVE now and then."""
        model: dict[int, bytes] = {}
        link.settimeout(60)
        with link, link.makefile("rb") as answers:

            def ask(line: bytes) -> bytes:
                link.sendall(line + b"\r\n")
                answer = answers.readline()
                answer = answers.readline() if answer[:1] == b"$" and answer[1:2] != b"-" else answer
                if not answer.endswith(b"\n"):
                    raise ConnectionError("closed")
                return answer.strip()

            try:
                for turn in itertools.count():
                    if self.stop.wait(0.001 if turn > KEYS else 0):
                        ask(b"SHUTDOWN NOSAVE")
                    key = turn if turn < KEYS else random.randrange(KEYS)
                    if key in model:
                        self.score.check("8", ask(b"GET %d" % key) == model[key], f"{name}: key {key} is wrong")
                    if key not in model or turn % 3 == 0:
                        model[key] = hashlib.shake_128(b"%d" % turn).hexdigest(1000).encode()
                        self.score.check("8", ask(b"SET %d %s" % (key, model[key])) == b"+OK", f"{name}: SET")
                    if turn % 2000 == 1999 and ask(b"BGSAVE").startswith(b"+"):
                        self.score.seen["BGSAVEs"] += 1
            except ConnectionError:
                if not self.stop.is_set():
                    self.refused.add(name)

    def judge(self) -> None:
        rack, score = self.rack, self.score
        for client in self.clients:
            client.result()
        for name, (kind, _) in TARGETS.items():
            task, disk = rack.attach(name)
            for page in EDGES:
                start, value = time.time_ns(), value_of(name, page, disk.read(page))
                self.ops.append(Op(task, name, page, False, value, start, time.time_ns()))
            mine = [op for op in self.ops if op.region == name and (op.write or op.task == task)]
            score.tally("1" if kind == "region" else "2", len(EDGES), unlinearizable(mine))
        (rack.folder / "record.json").write_text(json.dumps(self.ops))

        declared = rack.deaths()
        score.tally("3", len(self.ops), unlinearizable(self.ops))
        score.tally("4", sum(op.task in declared for op in self.ops), late_acks(self.ops, declared))
        unanswered = sum(op.task in declared and op.end == math.inf for op in self.ops)
        score.tally("5", unanswered, unfenced(self.ops, declared))
        for program in self.programs:
            program.judge(score, declared, program.name in self.stopped)
        events = rack.events("declared")
        for task, home in self.homes.items():
            with_home = any(task in event["tasks"] and event["part"] == home for event in events)
            score.check("7", with_home or task not in declared, f"{task} failed, though {home} did not die with it")
            excused = task in declared or task in self.stopped
            score.check("7", excused or task not in self.refused, f"{task} got an error, and was not declared")


def inject_faults(rack: AuditRack, score: Scorecard, draw: random.Random, kinds: list[str], memory: Sequence[str] = ()) -> None:
    """Fails one part of each kind, close together, and brings them back."""
    began = time.time_ns()
    status = rack.status()
    storage = [blade for volume in status["volumes"] for blade in volume["blades"]]
    memory = memory or [part["name"] for part in status["parts"] if part["kind"] == "memory"]
    copies = {"memory": memory, "storage": storage, "processor": PROCESSORS}
    victims = [draw.choice(copies[kind]) if kind in copies else rack.having(kind) for kind in kinds]
    faults = [
        draw.choice(["kill", "pause"] + (["wiped", "earlier"] if kind in ("storage", "leader", "follower") else []))
        for kind in kinds
    ]
    for victim, fault in zip(victims, faults, strict=True):
        if fault == "earlier":
            rack.save(victim)
            time.sleep(0.5)
    for kind, victim, fault in zip(kinds, victims, faults, strict=True):
        score.seen[f"{kind} {fault}"] += 1
        if fault == "pause":
            rack.pause(victim)
        else:
            rack.kill(victim, settle=0)
        time.sleep(draw.choice([0, 0.002, 0.02, 0.2]))
    time.sleep(2 if "pause" in faults else 0.5)
    for victim, fault in zip(victims, faults, strict=True):
        if fault in ("wiped", "earlier"):
            rack.forget(victim, fault)
    rack.heal()
    score.check("10", True, "")
    events, parts = rack.events("declared", began), rack.rows("parts")
    for event in events:
        if part := parts.get(event["part"]):
            score.check("7", part["name"] in victims, f"{part['name']} died with no fault: {event['cause']}")
            fresh = part["state"] != "live" or part["epoch"] > event["epoch"]
            score.check("5", fresh, f"{part['name']} is live in the epoch that was declared dead")


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    for name, (kind, fate) in TARGETS.items():
        rack.must(kind, "create", name, "--size", SIZE, "--fate", fate)
    load = Load(rack, score)
    try:
        for kind in itertools.cycle(draw.sample(KINDS, len(KINDS))):
            if time.monotonic() > deadline:
                break
            load.replenish(draw)
            # The second fault never hits the other copy, switch or replica that is needed to survive the first.
            others = KINDS[:3] if kind in KINDS[3:] else [other for other in KINDS[:5] if other != kind]
            inject_faults(rack, score, draw, [kind, draw.choice(others)][: draw.choice((1, 2, 2))])
            score.seen[f"storm {rack.rearrange(draw, ['two', 'three'])}"] += 1
            scrub = rack.call("scrub")
            score.check("1", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
    finally:
        load.stop.set()
    load.judge()
