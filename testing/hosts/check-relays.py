#!/usr/bin/env python3
"""Many quiet tasks with small regions share their host's links, while a takeover or a slow host meets each rebuild.

Every answer is checked, the copies must agree after each round, and no task may die. Each host is a network namespace.
Needs root, iproute2, nftables, vde-switch and vde-wirefilter.
"""

import argparse
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor.nbd import PAGE, Disk
from auditor.packed import image
from auditor.rack import SPECIFICATION, AuditRack, Program
from auditor.scorecard import Scorecard
from harness.driver import send
from harness.namespaces import Host, Hosts, started

HOSTS = {
    "a": Host("switches = 1, memory = 2", "ctl0"),
    "b": Host("switches = 1, memory = 2", "ctl1"),
    "c": Host("memory = 2", "ctl2"),
    "d": Host("processors = 1"),
}
EXPORTS, PROGRAMS, PAGES = 36, 3, 1024


def use(disk: Disk, first_version: int, is_over: threading.Event) -> Scorecard:
    """Reads and writes in bursts of any depth, slowly enough to stay on the shared links."""
    score, versions = Scorecard("relays"), [first_version] * PAGES

    def contents(pages: range) -> bytes:
        return b"".join(image(page, versions[page]) for page in pages)

    disk.write(0, contents(range(PAGES)))
    while not is_over.wait(random.uniform(0, 0.2)):
        pages = range(PAGES)[random.randrange(PAGES) :][: random.choice([1, 8, 40, 200])]
        score.tally("3", len(pages), [f"{pages} are wrong"] * (disk.read(pages[0], len(pages)) != contents(pages)))
        for page in pages:
            versions[page] += 1
        disk.write(pages[0], contents(pages))
    score.tally("1", PAGES, ["a region ends wrong"] * (disk.read(0, PAGES) != contents(range(PAGES))))
    return score


def strike(rack: Hosts, draw: random.Random) -> str:
    parts = rack.await_health()["parts"]
    victims = [draw.choice([it for it in parts if it["kind"] == "memory" and it["groups"]])]
    send(victims[0]["pid"], signal.SIGKILL)
    time.sleep(draw.uniform(0, 0.5))
    if (fault := draw.choice(["takeover", "slow host"])) == "takeover":
        victims += [it for it in parts if it["role"] == "active"]
        send(victims[1]["pid"], signal.SIGKILL)
    else:
        with rack.delaying(draw.choice("abcd"), 20):
            time.sleep(1)
    time.sleep(1)
    for victim in victims:
        rack.seen_from(victim["host"]).must("start", victim["name"])
    rack.await_health()
    return fault


def play(rack: Hosts, draw: random.Random, seconds: float) -> Scorecard:
    score, is_over, client = Scorecard("relays"), threading.Event(), AuditRack(rack.binary, rack.folder)
    client.command = rack.command(rack.client)
    (rack.folder / "fate.toml").write_text(SPECIFICATION)
    client.must("fate", "apply", rack.folder / "fate.toml")
    with ThreadPoolExecutor(EXPORTS) as threads:
        users = []
        try:
            for number in range(EXPORTS):
                name, fate = f"small{number}", draw.choice(["mirrored", "triple", "steady"])
                client.must("region", "create", name, "--size", str(PAGES * PAGE), "--fate", fate)
                users.append(threads.submit(use, Disk(client.export(name, [name])[name]), number << 32, is_over))
            # Only a task that starts beside eight others shares links.
            programs = [Program(client, f"program{number}") for number in range(PROGRAMS)]
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                score.seen[f"rebuilds that met a {(fault := strike(rack, draw))}"] += 1
                score.check("1", client.call("scrub").returncode == 0, f"the copies differ after a {fault}")
                score.check("10", all(it.progresses() for it in programs), f"a program is stuck after a {fault}")
        finally:
            is_over.set()
    for user in users:
        score.absorb(user.result())
    for program in programs:
        program.judge(score, client.deaths())
    score.check("7", not client.deaths(), f"these died, though no last copy did: {client.deaths()}")
    return score


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    args = parser.parse_args()
    with started(args.binary, HOSTS, "d", args.keep) as rack:
        score = play(rack, random.Random(args.seed), args.seconds)
    print(score.report(only_tested=True))
    return 1 if score.failures else 0


if __name__ == "__main__":
    sys.exit(main())
