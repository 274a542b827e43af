"""The faults of `audit-together.py`. Each says which parts and tasks it may cost, and any other death is a broken promise."""

import contextlib
import json
import math
import random
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from harness import inside, sh, wait
from harness.driver import Json
from harness.held import Held

from .nbd import Disk
from .pools import PAGER
from .scorecard import Scorecard
from .together import BLADE_HOSTS, OBSERVER, POOL_HOSTS, PROCESSORS, STORES, SWITCH_HOSTS, Load
from .watcher import watching

HARMLESS_CUT = 0.65  # Seconds. docs/failures.md says about 0.7.
LOSS = "numgen random mod {} == 0 drop"
BETWEEN_BLADE_HOSTS = " ".join(f"{side} {{ {', '.join(f'to-{it}' for it in BLADE_HOSTS)} }}" for side in ("iifname", "oifname"))


@dataclass
class Harm:
    """`doomed` has the parts that it may cost. A switch may always be replaced. With `crashes`, a task may also die by itself."""

    name: str
    began: int
    ended: float = math.inf
    doomed: set[str] = field(default_factory=set)
    crashes: bool = False


def judge(harms: list[Harm], declared: list[Json], score: Scorecard) -> None:
    for harm in harms:
        events = [it for it in declared if harm.began <= it["unix_ns"] < harm.ended]
        dead = {it["part"] for it in events if it["part"] and "switch" not in it["part"]}
        causes = [(it["part"], it["cause"]) for it in events]
        score.check("spared", dead <= harm.doomed, f"{harm} cost {causes}")
        for event in events:
            together = {it["part"] for it in events if it["seq"] == event["seq"]}
            is_due = together & set(PROCESSORS) or (together == {None} and harm.crashes)
            tasks = [it for it in event["tasks"] if not it.startswith("sentinel")]
            score.check("7", is_due or not tasks, f"{harm} cost {tasks}: {event['cause']}")
            score.check("1", not set(event["regions"]) & set(STORES), f"{harm} broke {event['regions']}")


class Harms:
    def __init__(self, load: Load, dice: random.Random, copies: int) -> None:
        self.load, self.rack, self.score, self.dice, self.copies = load, load.rack, load.score, dice, copies
        self.done: list[Harm] = []
        self.rack.nft("hub", self.table("count", f"{BETWEEN_BLADE_HOSTS} counter"))

    # Means

    @staticmethod
    def table(name: str, *rules: str) -> str:
        """Rules for the bridge between the hosts, which spare the observer."""
        body = "".join(f'iifname != "to-{OBSERVER}" oifname != "to-{OBSERVER}" meta protocol ip {it}; ' for it in rules)
        return f"table bridge {name} {{ chain {name} {{ type filter hook forward priority 0; {body}}}; }}"

    @contextlib.contextmanager
    def filtering(self, *rules: str, name: str = "cut") -> Iterator[None]:
        self.rack.nft("hub", self.table(name, *rules))
        try:
            yield
        finally:
            self.rack.nft("hub", f"delete table bridge {name}")

    def cutting(self, host: str, sides: tuple[str, ...] = ("iifname", "oifname")) -> contextlib.AbstractContextManager[None]:
        return self.filtering(*(f'{side} "to-{host}" drop' for side in sides))

    def direct_bytes(self) -> int:
        rules = json.loads(sh(*inside("hub", "nft", "--json", "list", "table", "bridge", "count")).stdout)["nftables"]
        return int(rules[-1]["rule"]["expr"][-1]["counter"]["bytes"])

    def linger(self) -> None:
        time.sleep(self.dice.choice([0.3, 0.9, 1.5, 2.5]))

    def doom(self, *parts: str) -> None:
        self.done[-1].doomed.update(parts)

    def doom_host(self, host: str) -> None:
        self.doom(*self.rack[host].pids())

    def hit(self, part: str, how: str) -> None:
        self.doom(part)
        self.done[-1].name += f", {how} {part}"
        if how == "kill":
            self.rack.owner(part).kill(part)
        elif how == "pause":
            self.freeze(list(self.rack.owner(part).hold(part).values()), 2)
        else:
            self.doom_host(host := self.rack.host_of(part))
            with self.cutting(host):
                time.sleep(2)

    @staticmethod
    def freeze(processes: list[Held], seconds: float) -> None:
        for process in processes:
            process.send(signal.SIGSTOP)
        time.sleep(seconds)
        for process in processes:
            process.send(signal.SIGCONT)

    def pagers(self) -> list[Held]:
        found = self.load.processes()
        return [Held(pid) for tasks in found.values() for pid, name in tasks.items() if name == PAGER]

    def any_host(self) -> str:
        host = self.dice.choice(self.dice.choice([SWITCH_HOSTS, BLADE_HOSTS, POOL_HOSTS]))
        self.done[-1].name += f" {host}"
        return host

    # Faults

    def arbiter(self, how: str) -> None:
        """A processor blade's arbiter is one of its threads."""
        self.hit(self.dice.choice(PROCESSORS), how)
        self.linger()

    def handover(self) -> None:
        self.done[-1].name += f" {(part := self.dice.choice(PROCESSORS))}"
        self.score.seen[f"handovers that gave {self.rack.owner(part).attempt('restart', part).returncode}"] += 1

    def pause_pagers(self) -> None:
        for seconds in (0.3, 2):
            pagers = self.pagers()
            self.freeze(self.dice.sample(pagers, len(pagers) // 2), seconds)

    def kill_pager(self) -> None:
        self.done[-1].crashes = True
        self.dice.choice(self.pagers()).send(signal.SIGKILL)
        time.sleep(1)

    def role(self, role: str) -> None:
        self.hit(self.rack.part(role)["name"], self.dice.choice(["kill", "pause"]))

    def minority(self, paused: int = 2) -> None:
        replicas = self.dice.sample(["ctl0", "ctl1", "ctl2"], paused)
        held = [it for part in replicas for it in self.rack.owner(part).hold(part).values()]
        with contextlib.ExitStack() as stack:
            for process in held:
                process.send(signal.SIGSTOP)
                stack.callback(process.send, signal.SIGCONT)
            done = self.rack.attempt("region", "create", f"guess{len(self.done)}", "--size", "4KiB", timeout=15)
        self.score.check("6", done.returncode == 1 and "majority" in done.stderr, f"with no majority: {done}")

    def blade(self, number: int, meddle: Callable[[list[str]], None] = lambda _: None) -> None:
        """Signals a blade under an export that must hear of it, and one that must not. `meddle` gets their names."""
        blades = [f"{host}-r0-mem0" for host in self.dice.sample(BLADE_HOSTS, 4)]
        names, disks, waits = [f"sentinel{len(self.done)}-{it}" for it in range(2)], {}, dict[str, int]()
        for name, pair in zip(names, (blades[:2], blades[2:]), strict=True):
            self.rack("region", "create", name, "--size", "4KiB", "--on", ",".join(pair))
            disks[name] = Disk(self.rack.export(name, "--name", name, "--fate", "complete")[0])
        with watching({name: disk.socket for name, disk in disks.items()}, waits) as closed:
            meddle(names)
            self.doom(blades[0])
            self.rack.owner(blades[0]).signal(number, blades[0])
            # A switch that suspects congestion bears a silence for several times as long.
            wait(lambda: names[0] in closed, 20)
            self.rack.owner(blades[0]).send(signal.SIGCONT, blades[0])
        dead = {task: it["unix_ns"] for it in self.load.declared() for task in it["tasks"] if task in names}
        self.score.check("7", list(dead) == names[:1], f"{blades[0]} took {dead}, and not just {names[0]}")
        self.score.check("4", set(closed) == set(dead), f"{dead} died, and {closed} heard of it")
        for name in set(dead) & set(closed) & set(names[:1]):
            self.score.notices_ms.append(delay := (closed[name] - dead[name]) / 1e6)
            self.score.check("4t", delay <= 50, f"after {delay:.0f} ms; it had waited {waits[name] / 1e6:.0f} ms for cores")
        for name in names:
            self.rack.attempt("stop", name)
            self.rack("region", "delete", name)

    def rebuild(self, victim: str, *ways: str) -> None:
        """Strikes while a store's pages go from blade to blade. Where that would cost the last copy, a drain starts the copy."""
        store = self.dice.choice(list(STORES))
        self.done[-1].name += f" of {store}"

        def extent() -> Json:
            return dict(self.rack.region(store)["extents"][0])

        leaving, *sources = self.dice.sample(extent()["blades"], self.copies)
        is_drained = self.copies == 2 and victim in ("source", "target")
        if is_drained:
            self.rack("drain", "--no-wait", leaving)
        else:
            self.hit(leaving, "kill")
        target, before = wait(lambda: extent()["rebuilding_on"], 30), self.direct_bytes()
        self.score.check("10", target, f"{self.done[-1]}: no rebuild began")
        time.sleep(self.dice.uniform(0.05, 0.6))
        if self.direct_bytes() - before > 64 << 10 and extent()["rebuilding_on"]:
            self.score.seen[f"direct copies whose {victim} was struck"] += 1
        if victim == "link":
            with self.filtering(f"{BETWEEN_BLADE_HOSTS} {self.dice.choice(['drop', LOSS.format(5)])}"):
                time.sleep(2)
        elif target:
            self.hit({"source": sources[0], "target": target}.get(victim) or self.rack.part("active")["name"], self.dice.choice(ways))
        if is_drained:
            self.rack.mend()
            self.rack("undrain", leaving)

    def blink(self) -> None:
        host = self.any_host()
        for _ in range(5):
            began = time.monotonic()
            with self.cutting(host):
                time.sleep(self.dice.uniform(0.02, 0.5))
            if time.monotonic() - began > HARMLESS_CUT:
                self.doom_host(host)
            time.sleep(self.dice.uniform(0.2, 0.6))

    def flap(self) -> None:
        self.doom_host(host := self.any_host())
        for _ in range(3):
            with self.cutting(host):
                time.sleep(self.dice.choice([0.5, 0.9, 1.3]))
            time.sleep(self.dice.choice([0.1, 0.5]))

    def lose(self) -> None:
        host, loss = self.any_host(), LOSS.format(self.dice.choice([20, 50]))
        with self.filtering(*(f'{side} "to-{host}" {loss}' for side in ("iifname", "oifname"))):
            time.sleep(3)

    def one_way(self, side: str) -> None:
        self.doom_host(host := self.any_host())
        with self.cutting(host, (side,)):
            self.linger()

    def half_cut(self) -> None:
        """Cuts the active switch from one host, one way. A takeover mends that, so nothing may die."""
        ends = [self.rack.part("active")["host"], self.dice.choice(BLADE_HOSTS + POOL_HOSTS)]
        self.dice.shuffle(ends)
        self.done[-1].name += " from {} to {}".format(*ends)
        with self.filtering('iifname "to-{}" oifname "to-{}" drop'.format(*ends)):
            time.sleep(2.5)

    def power_cut(self) -> None:
        self.doom_host(host := self.any_host())
        self.done[-1].crashes = host in POOL_HOSTS
        with self.cutting(host):
            self.rack.cut_power(host)
            self.linger()
        self.rack.up(host)

    def all(self) -> dict[str, Callable[[], None]]:
        faults: dict[str, Callable[[], None]] = {
            "arbiter killed": partial(self.arbiter, "kill"),
            "arbiter paused": partial(self.arbiter, "pause"),
            "handover": self.handover,
            "pagers paused": self.pause_pagers,
            "pager killed": self.kill_pager,
            "switch": partial(self.role, "active"),
            "leader": partial(self.role, "leader"),
            "minority": self.minority,
            "blade killed": partial(self.blade, signal.SIGKILL),
            "blade paused": partial(self.blade, signal.SIGSTOP),
            "blink": self.blink,
            "flap": self.flap,
            "loss": self.lose,
            "mute": partial(self.one_way, "iifname"),
            "deaf": partial(self.one_way, "oifname"),
            "half cut": self.half_cut,
            "power cut": self.power_cut,
            "rebuild's link": partial(self.rebuild, "link"),
        }
        for victim in ("source", "target", "switch"):
            faults[f"rebuild's {victim} killed"] = partial(self.rebuild, victim, "kill")
            faults[f"rebuild's {victim} stalled"] = partial(self.rebuild, victim, "pause", "cut")
        return faults

    def play(self, name: str, fault: Callable[[], None]) -> None:
        """Plays one fault, in one case of three on links that lose packets, and waits until the rack has healed."""
        is_lossy = not name.startswith("blade") and self.dice.random() < 1 / 3
        self.done.append(harm := Harm("lossy " * is_lossy + name, time.time_ns()))
        with self.filtering(*[LOSS.format(500)] * is_lossy, name="loss"):
            fault()
        time.sleep(0.5)
        self.rack.mend()
        self.load.await_service(harm.name)
        self.load.read_back()
        harm.ended = time.time_ns()
        self.score.seen["faults"] += 1
        print(f"{time.strftime('%T')} {harm.name}: {(harm.ended - harm.began) / 1e9:.1f} s", flush=True)
