#!/usr/bin/env python3
"""Times `fatewire status` and the page's requests while parts are paused, before a call or in the middle of it.

It starts a cluster of its own, and prints the worst time of each scene with the line that `status` then gave.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Rack

# Each scene names the roles or parts that it pauses, and whether that happens after the call has begun.
SCENES = [
    ("nothing", [], False),
    ("a follower", ["follower"], False),
    ("the leader", ["leader"], False),
    ("two replicas", ["leader", "follower"], False),
    ("both switches", ["active", "standby"], False),
    ("the leader, a processor and a blade", ["leader", "r0-proc0", "r0-mem0"], False),
    ("the leader, in mid-call", ["leader"], True),
    ("two replicas, in mid-call", ["leader", "follower"], True),
]
# A paused switch keeps a call open for long enough to pause a replica in the middle of it.
SWITCHES = ["active", "standby"]
MID_CALL_SECONDS = 0.15


@contextlib.contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class TimedRack(Rack):
    timeout = 60

    def pids_once_healthy(self) -> dict[str, int]:
        """Each part's pid, by its name and by its role."""
        while not self.must("status").startswith("rack 0: healthy"):
            time.sleep(0.2)
        parts = self.status()["parts"]
        return {key: part["pid"] for part in parts for key in (part["name"], part["role"])}

    def time_status(self, victims: list[str], is_mid_call: bool) -> tuple[float, str]:
        pids = self.pids_once_healthy()
        with paused([pids[name] for name in (SWITCHES if is_mid_call else victims)]):
            start = time.monotonic()
            status = subprocess.Popen([*self.command, "status"], stdout=subprocess.PIPE, text=True)
            time.sleep(MID_CALL_SECONDS * is_mid_call)
            with paused([pids[name] for name in victims if is_mid_call]):
                line = status.communicate()[0].partition("\n")[0]
                return time.monotonic() - start, line

    def time_page(self, victims: list[str]) -> float:
        """The page is served by a replica that the scene spares."""
        pids = self.pids_once_healthy()
        with paused([pids[name] for name in victims]):
            link = json.loads(self.must("page", "--json"))
        worst = 0.0
        for path in ["fleet", "racks/0"]:
            address = f"{link['url'].partition('#')[0]}api/{path}"
            request = urllib.request.Request(address, headers={"Authorization": f"Bearer {link['token']}"})
            now = self.pids_once_healthy()
            with paused([pids[name] if name in ("leader", "follower") else now[name] for name in victims]):
                start = time.monotonic()
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).read()
                worst = max(worst, time.monotonic() - start)
        return worst


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = TimedRack(args.binary, f"{folder}/cluster")
        cluster.must("up", "--detach")
        try:
            for name, victims, is_mid_call in SCENES:
                seconds, line = max(cluster.time_status(victims, is_mid_call) for _ in range(args.repeats))
                page = "" if is_mid_call else f", page {cluster.time_page(victims):.2f} s"
                print(f"{name}: status {seconds:.2f} s{page}\n    {line}", flush=True)
        finally:
            cluster.must("down")


if __name__ == "__main__":
    main()
