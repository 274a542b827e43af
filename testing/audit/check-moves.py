#!/usr/bin/env python3
"""Moves real servers between hosts under checked load, and kills, pauses or cuts off a party or a bystander in each move.

No answer may be wrong, no move may hang, one copy must serve again, and a bystander's fault must not cost the memory.
The hosts are network namespaces. It needs root, and runs the binary that FATEWIRE names.
"""

import argparse
import collections
import itertools
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from moves.faults import all_faults, endure
from moves.hosts import MovingRack
from moves.servers import SERVERS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--server", choices=SERVERS, default="redis")
    parser.add_argument("--moves", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop sooner, after this long")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", default="", help="only the faults that have these words, such as 'kill criu'")
    args = parser.parse_args()

    dice, counts, end = random.Random(args.seed), collections.Counter[str](), time.monotonic() + args.seconds
    faults = [it for it in all_faults() if all(word in str(it) for word in args.only.split())]
    dice.shuffle(faults)
    with MovingRack() as rack, rack.serving(SERVERS[args.server](8000), "24MiB") as client:
        for fault in itertools.islice(itertools.cycle(faults), args.moves):
            outcome = endure(rack, client, fault, dice)
            print(fault, outcome, flush=True)
            ending = "cold" if outcome.is_cold else "stayed" if "runs on" in outcome.said else "warm"
            counts.update(["moves", ending, *["harmed in time"] * outcome.was_in_time])
            if client.wrong or time.monotonic() > end:
                break
        print(f"{args.server}: {dict(counts)}, {client.answers} answers, and wrong: {client.wrong[:5]}", flush=True)
        if client.wrong:
            print(rack("events")[-4000:], flush=True)
    return bool(client.wrong)


if __name__ == "__main__":
    sys.exit(main())
