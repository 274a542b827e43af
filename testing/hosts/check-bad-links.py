#!/usr/bin/env python3
"""Kills a memory blade, the active switch and a processor blade, while the links between hosts lose and alter packets.

`bench pages` loads the rack as hard as it can, through the library and NBD, and `chaos --no-faults` checks every
promise beside it. No other blade may die. With --flap nothing is killed, and one host after another is cut off for up
to 0.6 s, again and again. With --soak each fault is a flap, heavy loss or a narrow link, and --rounds repeats the
run on the same rack. Each host is a network namespace. Needs root, iproute2 and nftables, and
for --delay vde-switch and vde-wirefilter.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import Host, Hosts, started

HOSTS = {
    "a": Host("switches = 1", "ctl0"),
    "b": Host("switches = 1", "ctl1"),
    "c": Host("memory = 2, storage = 1"),
    "g": Host("memory = 2, storage = 1"),
    "d": Host("processors = 1"),
    "e": Host("processors = 2", "ctl2"),
}
LOADS = {
    "deep": ["--clients=2"],
    "thin": ["--clients=24", "--depth=1"],
    "nbd": ["--clients=1", "--nbd"],
}
Fault = Callable[[Hosts, str, random.Random], None]
BLADES = ["c-r0-mem0", "e-r0-proc0"]


def kill_in_turn(rack: Hosts, gap: float) -> None:
    for victim in [BLADES[0], "active", BLADES[1]]:
        time.sleep(gap / 2)
        status = rack.wait_until("a standby", lambda it: any(part["role"] == "standby" for part in it["parts"]))
        part = next(part for part in status["parts"] if victim in (part["name"], part["role"]))
        print(f"{time.strftime('%T')} killing {part['name']}", file=sys.stderr)
        os.kill(part["pid"], signal.SIGKILL)
        time.sleep(gap / 2)
        rack.seen_from(part["host"]).must("start", part["name"])


def flap(rack: Hosts, host: str, dice: random.Random) -> None:
    down, up = dice.uniform(0.02, 0.6), dice.uniform(0.2, 1)
    print(f"{time.strftime('%T')} {host} is down for {down:.2f} s and up for {up:.2f} s", file=sys.stderr)
    for _ in range(dice.randint(1, 6)):
        with rack.unplugged(host):
            time.sleep(down)
        time.sleep(up)


def lose(rack: Hosts, host: str, dice: random.Random) -> None:
    one_in = dice.choice([20, 50, 200])
    print(f"{time.strftime('%T')} {host} loses one packet in {one_in}", file=sys.stderr)
    with rack.losing(host, one_in):
        time.sleep(dice.uniform(1, 6))


def narrow(rack: Hosts, host: str, dice: random.Random) -> None:
    megabits, queue_kib = dice.choice([50, 100, 300]), dice.choice([256, 2048, 8192])
    print(f"{time.strftime('%T')} {host} has {megabits} Mbit/s and a queue of {queue_kib} KiB", file=sys.stderr)
    with rack.narrowed(host, megabits, queue_kib):
        time.sleep(dice.uniform(2, 10))


def disturb(rack: Hosts, seconds: float, faults: Sequence[Fault], dice: random.Random) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        dice.choice(faults)(rack, dice.choice(list(HOSTS)), dice)


def play(rack: Hosts, args: argparse.Namespace, seed: int) -> list[str]:
    """Returns the failed checks."""
    began, faults = time.time_ns(), [flap, lose, narrow] if args.soak else [flap] * args.flap

    def start(host: str, *words: str) -> subprocess.Popen[bytes]:
        argv = rack.command(host, *words, "--json", f"--seconds={args.seconds}")
        return subprocess.Popen(argv, stdout=subprocess.PIPE)

    loads = {name: start("d", "bench", "pages", "--size=64MiB", *words) for name, words in LOADS.items()}
    loads["chaos"] = start("e", "chaos", "--no-faults", f"--seed={seed}")
    time.sleep(args.seconds / 10)
    with (
        rack.delaying("g", args.delay, args.delay) if args.delay else contextlib.nullcontext(),
        rack.damaging(args.lose, args.alter) as packets,
    ):
        if faults:
            disturb(rack, args.seconds * 3 / 4, faults, random.Random(seed))
        else:
            kill_in_turn(rack, args.seconds / 4)
    print("packets:", packets)
    failures = [f"no packet was {what}" for what, count in packets.items() if not count]
    for name, load in loads.items():
        report = json.loads(load.communicate()[0] or "{}")
        print(f"{name}:", {key: value for key, value in report.items() if isinstance(value, int | float)})
        broken = [it for it in report.get("promises", []) if it["violations"]]
        failures += [f"{name} failed: {broken}"] if load.returncode else []
    dead = [it["part"] for it in rack.seen_from("d").events("declared") if it["part"] and it["unix_ns"] > began]
    needless = [part for part in dead if (faults or part not in BLADES) and "switch" not in part]
    print(f"seed {seed}: declared dead: {dead}", flush=True)
    rack.await_health()
    rack.ask("scrub")
    return failures + [f"{part} died" for part in needless]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--lose", type=int, default=500, metavar="N", help="drop one packet in N")
    parser.add_argument("--alter", type=int, default=10_000, metavar="N", help="change one packet in N")
    parser.add_argument("--delay", type=int, default=0, metavar="MS", help="each way, for one host of blades")
    parser.add_argument("--flap", action="store_true", help="make links flap, in place of the kills")
    parser.add_argument("--soak", action="store_true", help="make links flap, lose packets and fill, in place of the kills")
    parser.add_argument("--rounds", type=int, default=1, help="runs of --seconds each, with the following seeds")
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    args = parser.parse_args()
    with started(args.binary, HOSTS, "d", args.keep) as rack:
        failures = [f"seed {seed}: {it}" for seed in range(args.seed, args.seed + args.rounds) for it in play(rack, args, seed)]
        print(rack.ask("events") if failures else "", *failures or ["every promise was kept"], sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
