#!/usr/bin/env python3
"""Compares `--local auto` with a sweep of fixed caps, on Redis under a skewed load whose hot set moves.

Every cap gets its own Redis on one scratch rack, and all run at once under the same checked requests at a fixed rate,
so that they meet the same machine. It prints each one's mean local memory and stalled share. The best fixed cap is
the one that would just keep to the budget, interpolated between the two nearest of the sweep.

  zipf     the keys' popularity follows Zipf's law, and is dealt out anew at each move
  window   99% of the requests go to an eighth of the keys, which moves on; the rest go anywhere
  swell    the same, but the hot set is three times as large in every third phase
"""

import argparse
import itertools
import json
import math
import multiprocessing
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import namespaces

MIB = 1 << 20
VALUE_BYTES = 1000
BATCH = 20
ZIPF_EXPONENT = 1.1
COLD_SHARE = 0.01


def value(key: int) -> bytes:
    return b"%010d" % key * (VALUE_BYTES // 10)


class Redis:
    def __init__(self, path: Path) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        while self.socket.connect_ex(str(path)):
            time.sleep(0.02)
        self.replies = self.socket.makefile("rb")

    def check(self, words: list[bytes], expected: bytes) -> None:
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words))
        assert self.replies.read(len(expected)) == expected, "Redis gave a wrong answer"

    def store(self, keys: range) -> None:
        self.check([b"MSET", *(word for key in keys for word in (b"%d" % key, value(key)))], b"+OK\r\n")

    def fetch(self, keys: list[int]) -> None:
        values = b"".join(b"$%d\r\n%s\r\n" % (VALUE_BYTES, value(key)) for key in keys)
        self.check([b"MGET", *(b"%d" % key for key in keys)], b"*%d\r\n" % len(keys) + values)


def batches(args: argparse.Namespace) -> Iterator[list[int]]:
    """The keys of each request, for ever."""
    dice, keys = random.Random(args.seed), args.keys
    weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, keys + 1)))
    for phase in itertools.count():
        first, hot = dice.randrange(keys), keys // 8 * (3 if args.load == "swell" and phase % 3 == 2 else 1)
        for _ in range(round(args.phase * args.rate / BATCH)):
            if args.load == "zipf":
                ranks = dice.choices(range(keys), cum_weights=weights, k=BATCH)
                yield [(first + rank * 7919) % keys for rank in ranks]
            else:
                yield [(first + dice.randrange(keys if dice.random() < COLD_SHARE else hot)) % keys for _ in range(BATCH)]


def fill(path: Path, args: argparse.Namespace) -> None:
    redis = Redis(path)
    for first in range(0, args.keys, 500):
        redis.store(range(first, min(first + 500, args.keys)))


def drive(path: Path, args: argparse.Namespace) -> float:
    """Sends requests on schedule, and returns the share of them that it got through."""
    redis, start, length = Redis(path), time.monotonic(), args.warm_up + args.seconds
    for sent, keys in enumerate(batches(args)):
        time.sleep(max(0, start + sent * BATCH / args.rate - time.monotonic()))
        if time.monotonic() >= start + length:
            break
        redis.fetch(keys)
    return float(sent * BATCH / args.rate / length)


@dataclass
class Result:
    cap: str
    mib: float
    stall: float
    worst_stall: float


def watch(command: list[str], args: argparse.Namespace, caps: list[str]) -> list[Result]:
    """Samples every task after the warm-up. Redis has one busy thread, so its summed stall is also its stalled time."""
    samples: list[tuple[float, dict[str, dict[str, float]]]] = []
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < args.warm_up + args.seconds:
        tasks = {task["name"]: task for task in json.loads(namespaces.run([*command, "status", "--json"]))["tasks"]}
        if args.trace:
            task = tasks["cache-auto"]
            print(f"{elapsed:5.1f} s {task['local_bytes'] / MIB:5.0f} MiB {task['stall_seconds']:7.3f} s stalled")
        samples += [(elapsed, tasks)] if elapsed >= args.warm_up else []
        time.sleep(0.5)
    results = []
    for cap in caps:
        rows = [tasks[f"cache-{cap}"] for _, tasks in samples]
        stall = (rows[-1]["stall_seconds"] - rows[0]["stall_seconds"]) / (samples[-1][0] - samples[0][0])
        mib = sum(row["local_bytes"] for row in rows) / len(rows) / MIB
        results.append(Result(cap, mib, stall, max(row["stall_share"] for row in rows)))
    return results


def best_fixed(fixed: list[Result], budget: float) -> float | None:
    for small, large in itertools.pairwise(sorted(fixed, key=lambda result: result.mib)):
        if small.stall > budget >= large.stall > 0:
            return small.mib + (large.mib - small.mib) * math.log(small.stall / budget, small.stall / large.stall)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("load", choices=["zipf", "window", "swell"])
    parser.add_argument("--binary", default="target/release/fatewire")
    parser.add_argument("--caps", default="48,72,108,162,243", help="the fixed caps, in MiB")
    parser.add_argument("--stall", type=float, default=5, help="the budget, in percent")
    parser.add_argument("--keys", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=10_000, help="keys a second")
    parser.add_argument("--phase", type=float, default=20, help="the seconds between moves of the hot set")
    parser.add_argument("--warm-up", type=float, default=19, help="the seconds before measuring begins")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trace", action="store_true", help="print the automatic cap's course")
    args = parser.parse_args()
    caps = ["auto", *(f"{mib}MiB" for mib in args.caps.split(","))]

    with tempfile.TemporaryDirectory(prefix="fatewire-") as folder, multiprocessing.Pool(len(caps)) as pool:
        command = [args.binary, "--dir", f"{folder}/rack"]
        namespaces.run([*command, "up", "--detach", "--storage", "0"])
        try:
            work = [(Path(folder, cap), args) for cap in caps]
            for cap in caps:
                budget = ["--stall", f"{args.stall}%"] if cap == "auto" else []
                redis = ["redis-server", "--port", "0", "--save", "", "--unixsocket", f"{folder}/{cap}"]
                namespaces.run([*command, "run", "--detach", "--name", f"cache-{cap}", "--local", cap, *budget, *redis])
            pool.starmap(fill, work, 1)
            drivers = pool.starmap_async(drive, work, 1)
            results = watch(command, args, caps)
            served = drivers.get()
        finally:
            subprocess.run([*command, "down"], check=False, capture_output=True)

    print("cap       mean local   stalled  worst 5 s   served")
    for result, share in zip(results, served, strict=True):
        print(f"{result.cap:9} {result.mib:6.0f} MiB {result.stall:9.1%} {result.worst_stall:10.1%} {share:8.1%}")
    if best := best_fixed(results[1:], args.stall / 100):
        print(f"the best fixed cap takes {best:.0f} MiB, and auto takes {results[0].mib / best:.2f} times that")
    else:
        print("the sweep has no caps on both sides of the budget; change --caps")


if __name__ == "__main__":
    main()
