#!/usr/bin/env python3
"""Holds one rack of eight hosts to its promises while it uses pools, moves, copies on disk and direct rebuilds at once.

Services move without a pause, and jobs take loans back, while parts, pagers, hosts and links fail in turn. The hosts are
network namespaces. It needs root, cc, nftables and redis-server, and runs the binary that FATEWIRE names. KEEP=1 keeps
the logs and the record.
"""

import argparse
import itertools
import random
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor import checker, harms, plants, pools, selftest
from auditor.scorecard import Scorecard
from auditor.together import POOL_HOSTS, Load, WholeRack
from harness import FATEWIRE


def play(rack: WholeRack, score: Scorecard, args: argparse.Namespace) -> None:
    load, dice = Load(rack, score, args.copies), random.Random(args.seed)
    player = harms.Harms(load, dice, args.copies)
    faults = [it for it in player.all().items() if any(word in it[0] for word in args.only)]
    dice.shuffle(faults)
    with pools.measuring(POOL_HOSTS, load.ticker, rack.root / "memory.log") as used:
        try:
            load.start()
            load.await_service("the start")
            end = time.monotonic() + args.seconds
            for name, fault in [("plants", lambda: plants.plant(player))] if args.plant else itertools.cycle(faults):
                player.play(name, fault)
                if time.monotonic() > end:
                    break
            load.finish()
        except Exception:  # noqa: BLE001 - reported as a failure, so that the record is still judged
            score.check("10", False, f"could not go on after {player.done[-1:]}: {traceback.format_exc(limit=-4)}")
            print(rack.attempt("status").stdout)
            load.stop.set()
    load.judge(used)
    harms.judge(player.done, load.declared(), score)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults, but not their timing")
    parser.add_argument("--seconds", type=float, default=180, help="how long to keep drawing faults")
    parser.add_argument("--copies", type=int, choices=[2, 3], default=2, help="with 3, a second blade dies in a rebuild")
    parser.add_argument("--only", nargs="+", default=[""], metavar="WORD", help="the faults that have one of these words")
    parser.add_argument("--plant", action="store_true", help="break promises on purpose, and fail unless the checks object")
    args = parser.parse_args()

    rack, score = WholeRack(), Scorecard(f"seed {args.seed}")
    checker.locate(FATEWIRE)
    print(f"the checkers rejected all {selftest.run()} wrong records")
    with rack:
        rack.mend()
        play(rack, score, args)
    if not args.plant:
        print(score.report(only_tested=True))
        return bool(score.failures)
    caught = {what: any(words in it for it in score.failures.get(topic, [])) for what, topic, words in plants.OBJECTIONS}
    print(*(f"{'caught' if is_caught else 'MISSED'}  {what}" for what, is_caught in caught.items()), sep="\n")
    return not all(caught.values())


if __name__ == "__main__":
    sys.exit(main())
