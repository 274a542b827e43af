"""Records, on one host's monotonic clock, which hosts it cannot reach, what the rack answers, and its folder's age."""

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

from harness.driver import Json, wait_for

from .rack import AuditRack

PROBE_SECONDS = 0.25
now = time.monotonic


class Probes:
    def __init__(self, rack: AuditRack, cluster: Path, peers: list[str], port: int) -> None:
        """`port` is bound without a listener on every host, so the kernel refuses connections even while programs are
        paused.
        """
        self.rack, self.incarnation, self.born = rack, secrets.token_hex(4), now()
        self.cuts: list[Json] = []
        self.answers: list[Json] = []
        cluster.mkdir(parents=True, exist_ok=True)
        self.dial = os.open(cluster / "audit-age", os.O_RDWR | os.O_CREAT | os.O_DSYNC)
        self.age = self.age_found = int(os.read(self.dial, 20) or 0)
        for peer in peers:
            self.begin(self.probe_peer, socket.gethostbyname(peer), port)
        self.begin(self.count_seconds)
        self.begin(self.ask_once_up, cluster / "sockets")

    @staticmethod
    def begin(loop: Callable[..., None], *args: object) -> None:
        threading.Thread(target=loop, args=args, daemon=True).start()

    def tell(self, known: int) -> Json:
        fields = {name: getattr(self, name) for name in ("incarnation", "born", "age", "age_found", "cuts")}
        return fields | {"now": now(), "known": known, "answers": self.answers[known:]}

    def probe_peer(self, peer: str, port: int) -> None:
        """Keeps connecting to `peer`. Each unbroken series of attempts that time out is recorded as a cut."""
        cut: Json | None = None
        while True:
            began = now()
            with socket.socket() as sock:
                sock.settimeout(PROBE_SECONDS)
                try:
                    sock.connect((peer, port))
                except ConnectionRefusedError:
                    cut = None
                except OSError:
                    if cut is None or began > cut["until"] + 4 * PROBE_SECONDS:
                        self.cuts.append(cut := {"peer": peer, "since": began, "until": began})
                    cut["until"] = began
            time.sleep(max(0, began + PROBE_SECONDS - now()))

    def count_seconds(self) -> None:
        """Increments a counter in the cluster's folder every second, so that a wiped or rolled-back folder is detected.
        """
        while True:
            os.pwrite(self.dial, b"%20d" % (self.age + 1), 0)
            self.age += 1
            time.sleep(1)

    def ask_once_up(self, sockets: Path) -> None:
        """Starts the probes of the rack once this host's processor blades listen, since commands fail until then."""

        def listens(path: Path) -> bool:
            with socket.socket(socket.AF_UNIX) as sock:
                return sock.connect_ex(str(path)) != errno.ECONNREFUSED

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
        """Keeps creating regions, and deletes each one once two newer ones exist."""
        made: list[str] = []
        for number in itertools.count():
            name = f"mark-{self.incarnation}-{number}"
            if self.ask("create", name, "region", "create", name, "--size", "4KiB"):
                made.append(name)
                if len(made) > 2:
                    # The intent to delete is reported first, since this host may die before it can report the answer.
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
