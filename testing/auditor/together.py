"""One rack of eight hosts that uses pools, moves, copies on disk and direct rebuilds at once, and the record of its clients."""

import contextlib
import itertools
import json
import math
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from harness import MIB, SpreadRack, wait
from harness.driver import Json
from moves.client import Client
from moves.hosts import MovingRack
from moves.servers import Redis, use_criu

from . import pools, tickers
from .history import Op, late_acks, unfenced, unlinearizable
from .hosts import TROUBLE
from .nbd import PAGE, Disk
from .racer import HOT, halves, image, overlaps, race
from .scorecard import Scorecard
from .tenants import build

SWITCH_HOSTS, BLADE_HOSTS, POOL_HOSTS, OBSERVER = list("ab"), list("cdef"), list("pq"), "v"
PROCESSORS = [f"{host}-r0-proc{number}" for host in POOL_HOSTS for number in range(2)]
POOL = 144 * MIB
CLASSES = """
[class.dram]
replicas = {copies}
restart = true

[class.lean]
extends = "dram"
second_copy = "disk"

[class.movable-dram]
extends = "dram"
movable = true

[class.movable-lean]
extends = "lean"
movable = true
compress = true

[class.slow-dram]
extends = "dram"
rebuild_rate = "2MiB"

[class.slow-lean]
extends = "lean"
rebuild_rate = "2MiB"
"""
# Each ticker's class, its floor and its memory in MiB. A keeper's memory fits in its floor.
TICKERS = {
    "keeper0": ("dram", 24, 12),
    "keeper1": ("lean", 24, 12),
    "borrower0": ("dram", 8, 96),
    "borrower1": ("lean", 8, 96),
    "mover0": ("movable-dram", 12, 48),
    "mover1": ("movable-lean", 12, 48),
}
FLOORS = {name: floor * MIB for name, (_, floor, _) in TICKERS.items()} | {"redis": 16 * MIB}
KEPT = {name: size * MIB for name, (_, floor, size) in TICKERS.items() if size < floor}
STORES = {"dram": ("region", "slow-dram"), "lean": ("region", "slow-lean"), "volume": ("volume", "slow-dram")}
# A store takes a second and a half to copy. Half of the requests race on three pages, and the rest race that copy.
PAGES = 768
RUN = 64
MIX = [*HOT * (PAGES // len(HOT)), *range(PAGES)]


class WholeRack(MovingRack):
    """No memory or storage blade shares a host with a switch, so every rebuild can go from blade to blade."""

    def __init__(self) -> None:
        use_criu()
        shares = dict.fromkeys(SWITCH_HOSTS, "switches = 1")
        shares |= dict.fromkeys(BLADE_HOSTS, "memory = 1, disk_memory = 1, storage = 1")
        shares |= dict.fromkeys(POOL_HOSTS, "processors = 2")
        shares = {host: f"racks.0 = {{ {share} }}" for host, share in shares.items()}
        for number, host in enumerate("abc"):
            shares[host] += f'\ncontrollers = ["ctl{number}"]'
        SpreadRack.__init__(self, shares, f'pipelines = 2\nlocal_pool = "{POOL // MIB}MiB"', later=[OBSERVER], home="p")


class Load:
    """Starts the clients, replaces those that die, and keeps what they saw."""

    def __init__(self, rack: WholeRack, score: Scorecard, copies: int) -> None:
        self.rack, self.score, self.patience = rack, score, 60
        self.stop, self.threads, self.numbers = threading.Event(), ThreadPoolExecutor(64), itertools.count(1)
        self.loops: list[Future[None]] = []
        self.ops: list[Op] = []
        self.refused: set[str] = set()
        self.homes: dict[str, str] = {}
        self.places: dict[str, str] = {}
        self.events: dict[tuple[int, str, str], Json] = {}
        self.grants: list[pools.Look] = []
        self.observer = tickers.Observer(OBSERVER)
        (self.ticker,) = build(rack.root, "ticker")
        rack.spec(CLASSES.format(copies=copies))
        rack("tenant", "user", "default", "root")
        for name, (kind, fate) in STORES.items():
            rack(kind, "create", name, "--size", PAGES * PAGE, "--fate", fate)
        self.fill()

    def ticking(self, name: str, mib: int) -> list[object]:
        return [self.ticker, name, mib, self.rack.address[OBSERVER], tickers.PORT]

    def processes(self) -> dict[str, dict[int, str]]:
        return pools.find(pools.networks_of(POOL_HOSTS), self.ticker)

    def start(self) -> None:
        def detach(name: str, fate: str, processor: str, command: list[object]) -> None:
            options = "--name", name, "--fate", fate, "--on", processor, "--local", f"{FLOORS[name] // MIB}MiB.."
            self.rack("run", "--detach", *options, "--", *command, cwd=self.rack.root, env={"PATH": os.environ["PATH"]})

        for (name, (fate, _, mib)), processor in zip(TICKERS.items(), itertools.cycle(sorted(PROCESSORS, key=lambda it: it[-1]))):
            detach(name, fate, processor, self.ticking(name, mib))
        server = Redis(6000)
        detach("redis", "movable-lean", PROCESSORS[0], [*server.command(self.rack.root)])
        self.redis = Client(server, [self.rack.address[it] for it in POOL_HOSTS], OBSERVER)
        for processor in PROCESSORS:
            self.repeat(0.3, self.export, processor)
        self.repeat(0.2, self.move, "mover0", "redis")
        self.repeat(0.2, self.move, "mover1")
        self.repeat(1, self.visit)
        self.repeat(0.1, self.look)
        self.repeat(2, self.read_events)

    def repeat(self, pause: float, step: Callable[..., object], *args: str) -> None:
        def loop() -> None:
            while not self.stop.wait(pause):
                with contextlib.suppress(*TROUBLE):
                    step(*args)

        self.loops.append(self.threads.submit(loop))

    def open(self, processor: str, *options: str) -> tuple[str, dict[str, str]]:
        task = f"export{next(self.numbers)}"
        self.homes[task] = processor
        done = self.rack.owner(processor).attempt("export", *STORES, "--name", task, "--on", processor, *options)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return task, dict(zip(STORES, done.stdout.split(), strict=True))

    def export(self, processor: str) -> None:
        task, uris = self.open(processor)

        def use(store: str) -> None:
            ops, errors = race(task, store, uris[store], next(self.numbers), lambda: not self.stop.wait(0.01), pages=MIX)
            self.ops += ops
            self.refused.update([task] * bool(errors))

        list(self.threads.map(use, STORES))

    def fill(self) -> None:
        task, uris = self.open(PROCESSORS[0])
        for store, uri in uris.items():
            disk, start = Disk(uri), time.time_ns()
            disk.write(0, b"".join(image(store, half, 2) for half in range(2 * PAGES)))
            disk.flush()
            self.ops += [Op(task, store, half, True, 2, start, time.time_ns()) for half in range(2 * PAGES)]
        self.rack("stop", task)

    def read_back(self) -> None:
        """Reads every page through a new export, and has the rack compare the copies."""
        task, uris = self.open(random.choice(PROCESSORS))
        for store, uri in uris.items():
            disk = Disk(uri)
            for first in range(0, PAGES, RUN):
                start, data, end = time.time_ns(), disk.read(first, RUN), time.time_ns()
                values = [it for at in range(RUN) for it in halves(store, first + at, data[at * PAGE : (at + 1) * PAGE])]
                self.ops += [Op("read-back", store, half, False, it, start, end) for half, it in enumerate(values, 2 * first)]
        self.rack("stop", task)
        scrub = self.rack.attempt("scrub")
        self.score.check("1", not scrub.returncode, f"scrub: {scrub.stdout} {scrub.stderr}")

    def move(self, *names: str) -> None:
        name = random.choice(names)
        to = random.choice([it for it in PROCESSORS if it != self.places.get(name)])
        done = self.rack[random.choice(POOL_HOSTS)].attempt("move", name, "--to", to, timeout=90)
        self.places[name] = to
        self.score.check("10", done.returncode != 124, f"the move of {name} to {to} hung")
        self.score.seen["moves refused or failed" if done.returncode else "moves"] += 1
        with (self.rack.root / "moves.log").open("a") as log:
            print(time.time_ns(), name, to, done.returncode, repr(done.stdout + done.stderr), file=log)

    def visit(self) -> None:
        """Runs a short job, whose floor must come back from the borrowers."""
        name = f"visitor{next(self.numbers)}"
        options = "--name", name, "--fate", "lean", "--local", "32MiB.."
        done = self.rack[random.choice(POOL_HOSTS)].attempt("run", *options, "--", *self.ticking(name, 40), 1, timeout=90)
        is_explained = done.returncode in (0, -signal.SIGKILL) or (done.returncode in (123, 125) and done.stderr)
        self.score.check("8", is_explained, f"{name} gave {done.returncode}: {done.stderr}")
        self.score.seen[f"jobs that ended with {done.returncode}"] += 1

    def look(self) -> None:
        self.grants += pools.granted(json.loads(self.rack.attempt("status", "--json", timeout=5).stdout))

    def read_events(self) -> None:
        for event in map(json.loads, self.rack.attempt("events", "--json", timeout=10).stdout.splitlines()):
            self.events[event["seq"], event["event"], event["part"]] = event

    def declared(self) -> list[Json]:
        self.read_events()
        return sorted((it for it in list(self.events.values()) if it["event"] == "declared"), key=lambda it: it["seq"])

    def await_service(self, after: str) -> None:
        since, answers = time.time_ns(), self.redis.answers

        def silent() -> list[str]:
            names = [name for name in TICKERS if self.observer.latest.get(name, 0) < since]
            return names + ["redis"] * (self.redis.answers == answers)

        self.score.check("10", wait(lambda: not silent(), self.patience), f"{self.patience} s after {after}, {silent()} did not serve")

    def finish(self) -> None:
        self.stop.set()
        for loop in self.loops:
            loop.result()
        self.redis.check_all()
        self.redis.close()
        self.read_back()

    def judge(self, used: list[pools.Look]) -> None:
        score, ops, events = self.score, self.ops, self.declared()
        record = {"ops": ops, "ticks": self.observer.ticks, "events": list(self.events.values()), "grants": self.grants}
        (self.rack.root / "record.json").write_text(json.dumps(record))
        for store, (kind, _) in STORES.items():
            kept = [op for op in ops if op.region == store and (op.write or op.task == "read-back")]
            score.tally("1" if kind == "region" else "2", sum(not op.write for op in kept), unlinearizable(kept))
        dead = {task: event["unix_ns"] for event in events for task in event["tasks"] if task in self.homes}
        score.tally("3", len(ops), unlinearizable(ops))
        score.tally("4", sum(op.task in dead for op in ops), late_acks(ops, dead))
        score.tally("5", sum(op.task in dead and op.end == math.inf for op in ops), unfenced(ops, dead))
        score.seen["overlapping writes"] += overlaps(ops)
        score.tally("7", len(self.homes), [f"{it} got an error, and was not declared" for it in self.refused - set(dead)])
        for task in dead:
            parts = [event["part"] for event in events if task in event["tasks"]]
            score.check("7", self.homes[task] in parts or parts == [None], f"{task} died with {parts} alone")

        tickers.judge(list(self.observer.ticks), events, score)
        score.tally("forward", self.redis.answers, self.redis.wrong)
        deaths = len({event["seq"] for event in events if "redis" in event["tasks"]})
        score.check("7", self.redis.cold <= deaths, f"Redis was empty {self.redis.cold} times, and died {deaths} times")
        pools.judge(self.grants, POOL, FLOORS, score, "granted")
        pools.judge(used, POOL, KEPT, score, "in use")
