"""Hears the programs of `ticker.c`, and checks that each runs once, only forwards, on its own memory, and until it is declared dead."""

import ctypes
import socket
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

from harness.driver import Json
from harness.namespaces import namespace

from .scorecard import Scorecard

PORT = 7100
SO_RCVBUFFORCE = 33


class Tick(NamedTuple):
    """A round that began at `began`, in Unix nanoseconds. `life` is new at each start with empty memory."""

    began: int
    name: str
    life: int
    number: int
    address: str
    is_right: bool = True


class Observer:
    """Collects ticks on a host that no fault touches."""

    def __init__(self, host: str) -> None:
        def bind() -> socket.socket:
            with open(f"/run/netns/{namespace(host)}") as network:
                if ctypes.CDLL(None).setns(network.fileno(), 0):
                    raise OSError(f"cannot enter the network of {host}")
            ear = socket.socket(type=socket.SOCK_DGRAM)
            ear.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            ear.bind(("", PORT))
            return ear

        self.ticks: list[Tick] = []
        self.latest: dict[str, int] = {}
        with ThreadPoolExecutor(1) as thread:
            threading.Thread(target=self.listen, args=(thread.submit(bind).result(),), daemon=True).start()

    def listen(self, ear: socket.socket) -> None:
        while True:
            data, (address, _) = ear.recvfrom(256)
            name, life, number, began, word = data.decode().split()
            self.ticks.append(Tick(int(began), name, int(life), int(number), address, word == "ok"))
            self.latest[name] = int(began)


def judge(ticks: list[Tick], declared: list[Json], score: Scorecard) -> None:
    score.tally("8", len(ticks), [f"read a wrong page: {it}" for it in ticks if not it.is_right])
    by_name: dict[str, list[Tick]] = defaultdict(list)
    for tick in sorted(ticks):
        by_name[tick.name].append(tick)
    for name, own in by_name.items():
        deaths = [event["unix_ns"] for event in declared if name in event["tasks"]]
        lives: dict[int, list[Tick]] = defaultdict(list)
        for tick in own:
            lives[tick.life].append(tick)
        for life in lives.values():
            steps = list(pairwise(life))
            score.tally("forward", len(steps), [f"{b} came after {a}" for a, b in steps if b.number <= a.number])
            score.seen["tickers that went on at another host"] += sum(a.address != b.address for a, b in steps)
            late = [at for at in deaths if life[0].began < at < life[-1].began]
            score.check("4", not late, f"{life[-1]} ran on after it was declared dead at {late}")
        for old, new in pairwise(lives.values()):
            score.check("once", old[-1].began < new[0].began, f"{old[-1]} ran beside {new[0]}")
            is_explained = any(old[0].began < at < new[0].began for at in deaths)
            score.check("7", is_explained, f"{old[-1]} lost its memory, and was not declared dead before {new[0]}")
            score.seen["tickers that started again"] += 1
        score.tally("once", len(own), [])
