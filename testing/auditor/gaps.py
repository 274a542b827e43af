"""Kills every copy of two volumes, and the switch, while their tasks close, crash, pause or lose their processors.

A gap is the loss of an acknowledged write. A task must fail if a volume that it maps has a gap, and must otherwise
survive. A new task reads the volumes after each outage, which shows whether there was a gap.
"""

import contextlib
import itertools
import json
import math
import random
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from harness.driver import send, wait_for

from .clients import Client, Export, Puppet
from .history import Op, late_acks, stamp, unlinearizable, value_of
from .nbd import PAGE, Refused
from .rack import EDGES, PROCESSORS, SIZE, AuditRack
from .scorecard import Scorecard

VOLUMES = ["left", "right"]
RACED = [page + 2 for page in EDGES[::2]]  # Only these are written during and after an outage, which may hide a gap.
PAGES = EDGES + RACED
TASKS = 5
FLUSH_TIME = 1e9  # Nanoseconds that the rack gets to flush the volumes of a dead processor's tasks.
CHOICES = {
    "writes": ["none", "flushed", "flushed", "flushed", "unflushed", "unflushed", "one"],
    "writer": ["stays", "stays", "closes", "unmaps", "crashes", "pauses", "processor dies", "processor pauses"],
    "when": ["long before", "before", "just before", "during"],
    "move": ["", "", "", "pipeline", "handover", "failover"],
    "flight": ["", "", "busy", "begun", "applied"],
    "copies": ["killed", "killed", "one stopped", "one paused", "one wiped", "one earlier", "in turn"],
    "switch": ["first", "first", "meanwhile", "afterwards", "both", "paused", "with leader", "never"],
    "again": ["", "", "at once", "later"],
}


@dataclass
class Record:
    """What the clients saw during one outage."""

    ops: list[Op] = field(default_factory=list)
    late_tasks: set[str] = field(default_factory=set)  # Tasks admitted since the outage began.
    holders: dict[str, list[str]] = field(default_factory=dict)  # The volumes of each task that only a gap may end.
    flushed: dict[str, float] = field(default_factory=dict)  # When the last flush that was acknowledged began.
    unheard: set[str] = field(default_factory=set)  # Volumes with a task that a new switch could not ask.
    admitted: dict[str, float] = field(default_factory=dict)  # When `events` first told of a volume's gap.
    outlived: float = 0  # When the copies ended, if the switch may have lasted until they were back.
    leavers: set[str] = field(default_factory=set)  # Tasks that may have closed before a gap was found.


def judge(record: Record, declared: dict[str, int], score: Scorecard, context: str) -> None:
    lost, in_flight = set(), set()
    for volume in {op.region for op in record.ops}:
        ops = [op for op in record.ops if op.region == volume]
        stayers = {task for task, maps in record.holders.items() if volume in maps} - record.late_tasks - record.leavers
        ends = [declared[task] for task in stayers & set(declared)]
        known = min(*ends, record.admitted.get(volume, math.inf)) if ends else 0
        told = [op for op in ops if op.task not in record.late_tasks or op.end < known]
        score.tally("3", len(told), [f"{context}: {why}" for why in unlinearizable(told)])
        flushed = record.flushed.get(volume, 0)
        kept = [op._replace(end=op.end if op.end <= flushed else math.inf) for op in ops if op.write]
        for task in record.late_tasks:
            reads = [op for op in ops if op.task == task]
            score.tally("2", len(reads), [f"{context}: {why}" for why in unlinearizable(kept + reads)])
        if unlinearizable(ops):
            lost.add(volume)
        # A switch that survived the outage knows of a write that every copy applied and then lost, even if the client
        # never got its answer. It may fail the volume's tasks for that.
        seen = {op.value for op in ops if not op.write}
        if any(op.end == math.inf and op.start < record.outlived and op.value not in seen for op in ops):
            in_flight.add(volume)
        score.seen["outages that left a gap" if volume in lost else "outages that left no gap"] += 1
    score.tally("4", sum(op.task in declared for op in record.ops), late_acks(record.ops, declared))
    for task, maps in record.holders.items():
        if lost & set(maps):
            exempt = task in record.late_tasks | record.leavers
            score.check("7", task in declared or exempt, f"{context}: {task} outlived a gap")
        elif record.unheard & set(maps) and task in declared:
            score.seen[f"tasks ended in doubt ({score.scenario})"] += 1
        elif in_flight & set(maps) and task in declared:
            score.seen["tasks ended for a write in flight"] += 1
        else:
            score.check("7", task not in declared, f"{context}: {task} failed, and no write was lost")


class Outages:
    """Plays one outage after another. Surviving tasks are kept from one to the next, with whatever state they have
    built up.
    """

    def __init__(self, rack: AuditRack, score: Scorecard, draw: random.Random) -> None:
        self.rack, self.score, self.draw = rack, score, draw
        self.serial, self.record, self.pool = itertools.count(1), Record(), ThreadPoolExecutor(16)
        self.clients: list[Client] = []
        self.holes: dict[tuple[str, int], int] = {}  # The value that stands for a page's last trim.
        self.errors: list[tuple[str, str, str]] = []
        self.pending: list[Future[bool]] = []
        self.storage = [name for name, part in rack.rows("parts").items() if part["kind"] == "storage"]
        for volume in VOLUMES:
            rack.must("volume", "create", volume, "--size", SIZE)
        first = self.admit(VOLUMES, "export")
        for volume, page in itertools.product(VOLUMES, PAGES):
            self.do(first, "write", volume, page)
        first.close()

    def admit(self, volumes: list[str], kind: str, home: str = PROCESSORS[0], fate: str = "mirrored") -> Client:
        name = f"{kind}{next(self.serial)}"
        if kind == "export":
            return Export(self.rack, name, volumes, home, fate)
        return Puppet(self.rack, name, volumes, home, fate, self.rack.library if kind == "library" else None)

    def replenish(self) -> None:
        draw, kinds = self.draw, ["export", "export", "run", *["library"] * 2 * bool(self.rack.library)]
        while len(self.clients) < TASKS:
            volumes = draw.sample(VOLUMES, draw.choice([1, 1, 2]))
            fate = draw.choice(["mirrored", "independent"])
            self.clients.append(self.admit(volumes, draw.choice(kinds), draw.choice(PROCESSORS), fate))

    def do(self, client: Client, verb: str, volume: str, page: int = 0) -> bool:
        record, value, start, end = self.record, next(self.serial), time.time_ns(), math.inf
        if verb == "trim":
            self.holes[volume, page] = value
        try:
            data = client.ask(verb, volume, page, stamp(volume, page, value) if verb == "write" else b"")
            end = time.time_ns()
        except (Refused, OSError, ValueError) as error:
            self.errors.append((client.name, verb, repr(error)))
        if verb in ("write", "trim"):
            record.ops.append(Op(client.name, volume, page, True, value, start, end))
        elif end < math.inf and verb == "read":
            value = self.holes.get((volume, page), 0) if data == bytes(PAGE) else value_of(volume, page, data)
            record.ops.append(Op(client.name, volume, page, False, value, start, end))
        elif end < math.inf and verb == "flush":
            record.flushed[volume] = start
        return end < math.inf

    def begin(self, client: Client, verb: str, volume: str, page: int = 0) -> Future[bool]:
        self.pending.append(client.thread.submit(self.do, client, verb, volume, page))
        return self.pending[-1]

    def read_all(self, clients: list[Client]) -> None:
        reads = [self.begin(it, "read", volume, page) for it in clients for volume in it.volumes for page in PAGES]
        for read in reads:
            read.result(90)

    def write(self, writer: Client, how: str) -> None:
        """Has `writer` write. Some of the other clients also write, some read what was written, and some do nothing."""
        draw = self.draw
        if how == "none":
            return
        for client in [writer, *draw.sample(self.clients, 0 if how == "one" else draw.randrange(3))]:
            for _ in range(1 if how == "one" else draw.randint(1, 6)):
                volume, page = draw.choice(client.volumes), draw.choice(EDGES)
                values = {op.value for op in self.record.ops if op.write}
                trim = draw.random() < 0.2 and self.holes.get((volume, page)) not in values
                self.do(client, "trim" if trim else "write", volume, page)
        self.read_all(draw.sample(self.clients, draw.randrange(3)))
        if how == "flushed":
            for volume, client in {volume: it for it in self.clients for volume in it.volumes}.items():
                self.do(client, "flush", volume)

    def move(self, how: str) -> None:
        rack, draw = self.rack, self.draw
        if how == "pipeline":
            for volume in VOLUMES:
                extent = draw.choice([[], ["--extent", str(draw.randrange(3))]])
                rack.must("volume", "move", volume, "--pipeline", str(draw.randrange(2)), *extent)
        elif how == "handover":
            rack.must("drain", active := rack.having("active"))
            rack.must("undrain", active)
        elif how == "failover":
            rack.kill(rack.having("active"))
        self.heal()

    def start(self, *parts: str) -> None:
        """Starts these parts without waiting for any to join."""
        rack = self.rack
        rack.await_exits()
        for part in parts:
            rack.pids[part] = json.loads(rack.must("start", part, "--no-wait", "--json"))["started"][0]["pid"]
            rack.killed.remove(part)

    def heal(self) -> None:
        self.start(*self.draw.sample(sorted(self.rack.killed), len(self.rack.killed)))
        pids = self.rack.pids
        if not wait_for(lambda: self.has_joined(pids)):
            raise RuntimeError(f"not all of {pids} have joined after a minute")

    def has_joined(self, pids: dict[str, int]) -> bool:
        self.rack.heal()
        return self.rack.pids == pids

    def remove(self, writer: Client, how: str) -> None:
        if how == "unmaps" and writer.name.startswith("library"):
            volume = writer.volumes[0]
            writer.volumes = writer.volumes[1:]
            self.begin(writer, "unmap", volume)
            if writer.volumes:
                return
        if how in ("closes", "unmaps"):
            self.clients.remove(writer)
            self.pending.append(writer.thread.submit(writer.close))
        elif how == "crashes":
            self.clients.remove(writer)
            send(writer.pid, signal.SIGKILL)
        elif how == "pauses":
            send(writer.pid, signal.SIGSTOP)
        elif how == "processor dies":
            self.rack.kill(writer.home, settle=0)
        elif how == "processor pauses":
            self.rack.pause(writer.home)

    def end_copies(self, how: str, order: list[str]) -> None:
        rack = self.rack
        if how == "one stopped":
            rack.kill(*order[1:], settle=0)
            send(rack.pids[order[0]], signal.SIGTERM)
            rack.killed.add(order[0])
        elif how == "one paused":
            rack.pause(order[0])
            rack.kill(*order[1:], settle=0)
        else:
            rack.kill(*(blade for blade in order if blade not in rack.killed), settle=0)

    def play_outage(self) -> None:
        rack, draw = self.rack, self.draw
        self.replenish()
        it = {key: draw.choice(options) for key, options in CHOICES.items()}
        writer, order = draw.choice(self.clients), draw.sample(self.storage, len(self.storage))
        if it["flight"] == "applied":
            it |= {"writer": draw.choice(["pauses", "stays"]), "when": "during", "switch": "first"}
        context = f"{writer.name} on {writer.home}, {order[0]}, {it}"
        rack.log(f"scene {context} {[(each.name, each.home, each.volumes) for each in self.clients]}")
        record, present, began, volume = self.record, list(self.clients), time.time_ns(), writer.volumes[0]
        record.holders = {each.name: each.volumes for each in present}

        if it["copies"] == "one earlier":
            rack.save(order[0])
        self.write(writer, it["writes"])
        self.move(it["move"])
        active, standby, leader = (rack.having(role) for role in ("active", "standby", "leader"))
        if it["copies"] == "in turn":
            rack.kill(order[0])
            self.write(writer, it["writes"])
        if it["when"] in ("long before", "before"):
            self.remove(writer, it["writer"])
            time.sleep(2 if it["writer"] == "processor pauses" else 0.5)
            time.sleep(1.5 * (it["when"] == "long before"))
        others = [each for each in self.clients if each is not writer]
        mates = [each for each in others if volume in each.volumes]
        calm = threading.Event()
        if it["flight"] == "busy":
            for each, pages in zip(draw.sample(others, 2), [RACED[::2], RACED[1::2]], strict=True):
                self.pending.append(each.thread.submit(self.hammer, each, pages, calm))
            time.sleep(0.1)
        elif it["flight"] == "applied":
            # The copies apply and sync a write whose answer never passes the switch.
            rack.pause(*(blade for blade in order if blade not in rack.killed))
            self.begin(writer, "write", volume, RACED[0])
            for mate in mates[:1]:
                time.sleep(0.03)
                self.begin(mate, "flush", volume)
            time.sleep(0.03)
            send(rack.pids[active], signal.SIGSTOP)
            rack.resume()
            time.sleep(0.1)
        if it["when"] == "just before":
            self.remove(writer, it["writer"])
            time.sleep(draw.choice([0, 0.001, 0.003, 0.01]))

        struck = time.time_ns()
        lost = {"both": [active, standby], "with leader": [active, leader], "never": []}.get(it["switch"], [active])
        if it["switch"] not in ("meanwhile", "afterwards"):
            rack.pause(*lost)
        self.end_copies(it["copies"], order)
        record.outlived = time.time_ns() if it["switch"] in ("paused", "afterwards", "never") else 0
        if it["when"] == "during":
            self.remove(writer, it["writer"])
        if it["flight"] == "begun":
            for each in others:
                self.begin(each, draw.choice(["read", "write", "flush"]), each.volumes[0], draw.choice(RACED))
        time.sleep(draw.choice([0.01, 0.1, 1.5]))
        if it["switch"] not in ("afterwards", "paused"):
            rack.kill(*lost)
        late_task = self.pool.submit(self.arrive, volume) if draw.random() < 0.3 else None
        time.sleep(draw.choice([0, 0.3, 2]))
        if it["copies"] in ("one wiped", "one earlier"):
            rack.forget(order[0], it["copies"][4:])
        rack.resume()
        for blade in draw.sample(order, len(order)):
            if blade in rack.killed:
                self.start(blade)
                time.sleep(draw.choice([0, 0, 0.5]))
        if it["switch"] == "afterwards":
            rack.kill(active)
        calm.set()
        if it["again"] and it["copies"] not in ("one wiped", "one earlier"):
            if it["again"] == "later":
                self.heal()
            else:
                self.start(*sorted(rack.killed))
                time.sleep(draw.choice([0.05, 0.2, 0.5]))
            rack.kill(*order, active, standby)
        self.heal()

        # The others go on without a paused writer, and overwrite what it may be about to send again.
        self.read_all(others)
        for mate in mates[:1]:
            self.begin(mate, "write", volume, RACED[0]).result(90)
        if it["writer"] == "pauses":
            send(writer.pid, signal.SIGCONT)
        while self.pending:
            self.pending.pop().result(90)
        if late_task:
            late_task.result(90)
        self.read_all(self.clients)
        final = self.read_back()

        events = rack.events("declared", began)
        declared = {task: event["unix_ns"] for event in events for task in event["tasks"]}
        homes = {event["part"]: event["unix_ns"] for event in events}
        for event in reversed(rack.events("changed", began)):
            if "lost writes" in event["cause"]:
                record.admitted |= dict.fromkeys(event["regions"], event["unix_ns"])
        switch_lost = it["switch"] != "never" or it["again"]
        record.unheard = set()
        for each in present:
            lost_processor = each.home in homes and each.home == writer.home and it["writer"].startswith("processor")
            if lost_processor and switch_lost and homes[each.home] > struck - FLUSH_TIME:
                record.unheard |= set(record.holders[each.name])
            if lost_processor or (each is writer and it["writer"] == "crashes"):
                del record.holders[each.name]
            elif each is writer and it["writer"] in ("closes", "unmaps"):
                record.leavers.add(each.name)
        self.conclude(declared, context, final)

    def hammer(self, client: Client, pages: list[int], calm: threading.Event) -> bool:
        """Makes requests until `calm` is set. It writes only `pages`, since the loss of one of two racing writes would
        not show.
        """
        while not calm.is_set():
            verb = random.choice(["read", "write", "write", "flush"])
            page = random.choice(pages if verb == "write" else RACED)
            if not self.do(client, verb, random.choice(client.volumes), page):
                break
        return True

    def arrive(self, volume: str) -> None:
        """Starts a task on the volume in the middle of the outage. The rack may refuse it."""
        with contextlib.suppress(RuntimeError, OSError):
            client = self.admit([volume], "export")
            self.record.late_tasks.add(client.name)
            self.record.holders[client.name] = [volume]
            for page in PAGES:
                self.do(client, "read", volume, page)
            self.clients.append(client)

    def read_back(self) -> list[Op]:
        for _ in range(3):
            client = self.admit(VOLUMES, "export")
            self.record.late_tasks.add(client.name)
            read = all(self.do(client, "read", volume, page) for volume in VOLUMES for page in PAGES)
            if read and client.close():
                return [op for op in self.record.ops if op.task == client.name]
        raise RuntimeError(f"the volumes cannot be read: {self.errors[-3:]}")

    def conclude(self, declared: dict[str, int], context: str, final: list[Op]) -> None:
        record, score = self.record, self.score
        with (self.rack.folder / "scenes.json").open("a") as file:
            print(json.dumps([context, vars(record), declared, self.errors], default=sorted), file=file)
        judge(record, declared, score, context)
        living = {each.name for each in self.clients} - set(declared)
        for task, verb, error in self.errors:
            score.check("10", task not in living, f"{context}: {task} lives, and its {verb} gave {error}")
        for each in list(self.clients):
            if each.name in declared or len(self.clients) > TASKS:
                self.clients.remove(each)
                each.close()
        seen = {op.value for op in record.ops if not op.write}
        open_writes = [op for op in record.ops if op.end == math.inf and op.task in living and op.value not in seen]
        self.record = Record([op._replace(task="", write=True) for op in final] + open_writes)
        self.record.flushed = dict.fromkeys(VOLUMES, time.time_ns())
        self.errors = []
        score.seen["scenes of gaps"] += 1

    def close(self) -> None:
        for client in self.clients:
            if isinstance(client, Puppet):
                client.process.kill()
            else:
                send(client.pid, signal.SIGCONT)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    with contextlib.closing(Outages(rack, score, draw)) as outages:
        while time.monotonic() < deadline:
            outages.play_outage()
