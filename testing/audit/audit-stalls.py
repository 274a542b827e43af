#!/usr/bin/env python3
"""Keeps clients that should outlive every fault on this host, checks their answers, and prints each stall.

They are a reader and a writer of mirrored regions, a writer that flushes a volume, two programs that check their memory,
and `status`. Each line is JSON with a Unix time. The status is 1 if an answer was wrong or a client ended early.
"""

import argparse
import itertools
import json
import random
import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor.history import stamp, value_of
from auditor.nbd import Disk
from auditor.rack import AuditRack, Program
from auditor.tenants import build

T = TypeVar("T")
PAGES = 256
SHORTEST = 0.02  # Seconds. A shorter stall is not printed.


def note(what: str, began: float, **fields: object) -> None:
    sys.stdout.write(json.dumps({"what": what, "at": began, **fields}) + "\n")
    sys.stdout.flush()


def use(rack: AuditRack, pattern: str, until: float) -> None:
    """Runs one client. It has only one request in flight, so every read must return the last write."""
    name = f"{pattern}-{secrets.token_hex(3)}"
    rack.must("volume" if pattern == "flush" else "region", "create", name, "--size", "1MiB")
    disk, values, latest = Disk(rack.export(name, [name])[name]), itertools.count(2), [1] * PAGES

    def timed(request: Callable[..., T], *args: object) -> T:
        began, answer = time.time(), request(*args)
        if (took := time.time() - began) > SHORTEST:
            note(pattern, began, took=took)
        return answer

    def check(page: int) -> None:
        if (seen := value_of(name, page, timed(disk.read, page))) != latest[page]:
            raise ValueError(f"page {page} of {name} held {seen}, not {latest[page]}")

    for page in range(PAGES):
        disk.write(page, stamp(name, page, 1))
    rounds = 0
    while time.time() < until:
        if pattern != "read":
            page = random.randrange(PAGES)
            latest[page] = next(values)
            timed(disk.write, page, stamp(name, page, latest[page]))
        if pattern == "flush":
            timed(disk.flush)
        check(random.randrange(PAGES))
        rounds += 1
        time.sleep(0.002)
    for page in range(PAGES):
        check(page)
    note("done", time.time(), client=pattern, rounds=rounds)
    rack.must("stop", name)


def run_program(rack: AuditRack, kind: str, until: float) -> None:
    """A stall is a time in which none of the program's threads began a round."""
    program = Program(rack, f"{kind}-{secrets.token_hex(3)}", command=build(rack.folder, kind), local="24MiB")
    while time.time() < until and program.process.poll() is None:
        time.sleep(0.2)
    early, status, rounds = time.time() < until, program.finish(), sorted(program.rounds())
    for one, other in itertools.pairwise(rounds):
        if other - one > SHORTEST * 1e9:
            note(kind, one / 1e9, took=(other - one) / 1e9)
    if early or status or "WRONG" in program.out.read_text():
        raise ValueError(f"{program.name} ended with {status}: {program.err.read_text()[-400:]}")
    note("done", time.time(), client=kind, rounds=len(rounds))


def ask_status(rack: AuditRack, until: float) -> None:
    while (began := time.time()) < until:
        done = rack.call("status", "--json")
        took, status = time.time() - began, json.loads(done.stdout or '{"parts": [], "racks": []}')
        roles = {part["role"]: part["name"] for part in status["parts"] if part["role"] in ("active", "leader")}
        said = [it.get("trouble") for it in status["racks"]] + [it.get("cause") for it in status["parts"]]
        unwell = [f"{it['name']} {it['state']}" for it in status.get("volumes", []) if it["state"] != "healthy"]
        note("status", began, took=took, **roles, unwell=unwell, said=[it for it in [*said, done.stderr] if it])
        time.sleep(0.5)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--dir", required=True, type=Path, help="this host's cluster folder")
    parser.add_argument("--out", required=True, type=Path, help="a folder for logs")
    parser.add_argument("--seconds", type=float, default=180)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    rack, until = AuditRack(args.binary, args.out, args.dir), time.time() + args.seconds
    with ThreadPoolExecutor(6) as pool:
        clients = [pool.submit(use, rack, pattern, until) for pattern in ("read", "write", "flush")]
        clients += [pool.submit(run_program, rack, kind, until) for kind in ("threads", "forks")]
        clients.append(pool.submit(ask_status, rack, until))
    errors = [error for client in clients if (error := client.exception())]
    for error in errors:
        note("failed", time.time(), error=repr(error))
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
