#!/usr/bin/env python3
"""Restores and wipes random logs and disks under NBD load, and checks that the rack erases no flushed write.

Each seed gets a scratch rack. If a check fails, it exits with 1 and keeps that rack's folder, whose `audit.log` has every step.
"""

import argparse
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor import restores
from auditor.rack import AuditRack
from auditor.scorecard import Scorecard


def play(binary: str, seconds: float, seed: int) -> Scorecard:
    score = Scorecard(f"seed {seed}")
    rack = AuditRack(binary, Path(tempfile.mkdtemp(prefix=f"fatewire-restores-{seed}-")))
    try:
        restores.play(rack, score, random.Random(seed), seconds)
    except Exception:  # noqa: BLE001 - reported as a failure, so that the other seeds' verdicts survive
        score.check("10", False, f"could not go on: {traceback.format_exc(limit=-4)}")
    finally:
        rack.close()
    for topic, complaints in score.failures.items():
        print(f"promise {topic}, {complaints[0]}\nits logs are in {rack.folder}", file=sys.stderr, flush=True)
    if not score.failures:
        shutil.rmtree(rack.folder)
    return score


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/fatewire")
    parser.add_argument("--seed", type=int, default=1, help="the first seed, which fixes the draws but not their timing")
    parser.add_argument("--seeds", type=int, default=4, help="how many seeds to play")
    parser.add_argument("--jobs", type=int, default=4, help="how many racks to run at once")
    parser.add_argument("--seconds", type=float, default=120, help="how long each rack keeps beginning rounds")
    args = parser.parse_args()
    if (binary := shutil.which(args.binary)) is None:
        parser.error(f"needs {args.binary}; name another build with --binary")
    total = Scorecard("all")
    with ProcessPoolExecutor(args.jobs) as pool:
        seeds = range(args.seed, args.seed + args.seeds)
        for score in pool.map(partial(play, str(Path(binary).resolve()), args.seconds), seeds):
            total.absorb(score)
    print(total.report(only_tested=True))
    return 1 if total.failures else 0


if __name__ == "__main__":
    sys.exit(main())
