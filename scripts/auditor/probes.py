"""What one host notes by its own monotonic clock: whom it cannot reach, what the rack tells it, and its disk's age."""

import errno
import itertools
import json
import math
import os
import secrets
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from driver import Json, wait_for

from .rack import AuditRack

KNOCK_SECONDS = 0.25
now = time.monotonic


class Probes:
    def __init__(self, rack: AuditRack, cluster: Path, peers: list[str], port: int) -> None:
        """`port` is bound and closed on every host, so that its kernel answers a knock even while programs are paused."""
        self.rack, self.life, self.born = rack, secrets.token_hex(4), now()
        self.cuts: list[Json] = []
        self.answers: list[Json] = []
        cluster.mkdir(parents=True, exist_ok=True)
        self.dial = os.open(cluster / "audit-age", os.O_RDWR | os.O_CREAT | os.O_DSYNC)
        self.age = self.age_found = int(os.read(self.dial, 20) or 0)
        for peer in peers:
            self.begin(self.knock, socket.gethostbyname(peer), port)
        self.begin(self.grow_old)
        self.begin(self.ask_once_up, cluster / "sockets")

    @staticmethod
    def begin(loop: Callable[..., None], *args: object) -> None:
        threading.Thread(target=loop, args=args, daemon=True).start()

    def tell(self, known: int) -> Json:
        fields = {name: getattr(self, name) for name in ("life", "born", "age", "age_found", "cuts")}
        return fields | {"now": now(), "known": known, "answers": self.answers[known:]}

    def knock(self, peer: str, port: int) -> None:
        """A cut lasts from the first to the last of an unbroken row of knocks that got no answer."""
        cut: Json | None = None
        while True:
            began = now()
            with socket.socket() as door:
                door.settimeout(KNOCK_SECONDS)
                try:
                    door.connect((peer, port))
                except ConnectionRefusedError:
                    cut = None
                except OSError:
                    if cut is None or began > cut["until"] + 4 * KNOCK_SECONDS:
                        self.cuts.append(cut := {"peer": peer, "since": began, "until": began})
                    cut["until"] = began
            time.sleep(max(0, began + KNOCK_SECONDS - now()))

    def grow_old(self) -> None:
        """Counts seconds in the cluster's folder, so that a wiped or earlier one shows."""
        while True:
            os.pwrite(self.dial, b"%20d" % (self.age + 1), 0)
            self.age += 1
            time.sleep(1)

    def ask_once_up(self, sockets: Path) -> None:
        """Until this host's processor blades run, commands are refused for that reason."""

        def listens(path: Path) -> bool:
            with socket.socket(socket.AF_UNIX) as door:
                return door.connect_ex(str(path)) != errno.ECONNREFUSED

        wait_for(lambda: {listens(path) for path in sockets.glob("*")} == {True}, math.inf)
        for loop in (self.make_regions, self.make_tasks, self.look):
            self.begin(loop)

    def ask(self, kind: str, name: str, *args: str) -> bool:
        answer: Json = {"kind": kind, "name": name, "began": now()}
        try:
            done = self.rack.call(*args)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(args, -1, "", "")
        answer |= {"ended": now(), "status": done.returncode, "said": done.stderr[-300:]}
        if kind == "status" and not done.returncode:
            status = json.loads(done.stdout)
            version = max((rack["version"] for rack in status["racks"]), default=0)
            answer |= {
                "stale": status["stale"],
                "version": version,
                "regions": [it["name"] for it in status["regions"]],
            }
        self.answers.append(answer)
        return not done.returncode

    def make_regions(self) -> None:
        """Leaves each region until two later ones have been made."""
        made: list[str] = []
        for number in itertools.count():
            name = f"mark-{self.life}-{number}"
            if self.ask("create", name, "region", "create", name, "--size", "4KiB"):
                made.append(name)
                if len(made) > 2:
                    # Told before it is sent, since this host may not live to tell of the answer.
                    self.answers.append({"kind": "doom", "name": made[0], "began": now(), "ended": now(), "status": 0})
                    time.sleep(0.3)
                    self.ask("delete", made[0], "region", "delete", made.pop(0))
            time.sleep(0.7)

    def make_tasks(self) -> None:
        while True:
            self.ask("run", "", "run", "--local", "8MiB", "--", "true")
            time.sleep(2)

    def look(self) -> None:
        while True:
            self.ask("status", "", "status", "--json")
            time.sleep(0.3)
