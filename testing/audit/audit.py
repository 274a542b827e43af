#!/usr/bin/env python3
"""Holds a Fatewire binary to its promises, from outside: through the command line, NBD and `fatewire run`.

Each scenario starts a scratch rack, and records what its clients see. The checkers of `testing/check` judge the records.
It needs root, cc and redis-server. If a check fails, it exits with 1 and keeps that scenario's folder.
"""

import argparse
import random
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor import (
    amnesia,
    builds,
    checker,
    chores,
    crowds,
    disks,
    domains,
    dozers,
    floods,
    gaps,
    mounts,
    outages,
    packed,
    rebuilds,
    repairs,
    resets,
    rot,
    selftest,
    sharers,
    squeezed,
    storm,
    surface,
    tenants,
    unflushed,
    upgrade,
)
from auditor.clients import build_puppet
from auditor.rack import AuditRack
from auditor.scorecard import Scorecard

Scenario = Callable[[AuditRack, Scorecard, random.Random, float], None]
SCENARIOS: dict[str, Scenario] = {
    "storm": storm.play,
    "domains": domains.play,
    "disks": disks.play,
    "rebuilds": rebuilds.play,
    "outages": outages.play,
    "surface": surface.play,
    "crowds": crowds.play,
    "tenants": tenants.play,
    "sharers": sharers.play,
    "floods": floods.play,
    "amnesia": amnesia.play,
    "unflushed": unflushed.play,
    "gaps": gaps.play,
    "rot": rot.play,
    "resets": resets.play,
    "repairs": repairs.play,
    "packed": packed.play,
    "dozers": dozers.play,
    "mounts": mounts.play,
    "chores": chores.play,
    "builds": builds.play,
    "squeezed": squeezed.play,
}
# The scenarios that name no memory blade for a copy, and so also work with `--disk-memory`.
ON_ANY_BLADES = ["storm", "rebuilds", "crowds", "sharers", "floods", "resets", "dozers", "builds"]
UPGRADES = {f"upgrade-{stop}": stop for stop in upgrade.STOPS}


def play(name: str, binary: str, library: Path | None, args: argparse.Namespace) -> Scorecard:
    """Runs one scenario on a new rack. One that cannot go on has found a rack that did not resume."""
    score = Scorecard(name)
    folder = Path(tempfile.mkdtemp(prefix=f"fatewire-audit-{name}-"))
    rack = AuditRack(args.upgrade_from if name in UPGRADES else binary, folder)
    rack.library, rack.has_disk_memory = library, args.disk_memory and name not in UPGRADES
    try:
        options = {"crowds": crowds.OPTIONS, "packed": packed.OPTIONS}.get(name, [])
        rack.up("--links", args.links, *options, pipelines=packed.PIPELINES if name == "packed" else 2)
        draw = random.Random(f"{args.seed} {name}")
        if name in UPGRADES:
            upgrade.play(rack, score, draw, binary, UPGRADES[name])
        else:
            SCENARIOS[name](rack, score, draw, args.seconds)
    except Exception:  # noqa: BLE001 - reported as a failure, so that the other scenarios' verdicts survive
        score.check("10", False, f"the scenario could not go on: {traceback.format_exc(limit=-4)}")
    finally:
        rack.close()
    if score.failures:
        print(f"{name}: logs and records are in {rack.folder}", file=sys.stderr)
    else:
        shutil.rmtree(rack.folder)
    return score


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/fatewire")
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and graphs, but not their timing")
    parser.add_argument("--seconds", type=float, default=90, help="how long to keep drawing faults")
    parser.add_argument("--links", choices=["sockets", "shared"], default="shared", help="as for `fatewire up`")
    parser.add_argument("--only", nargs="*", choices=SCENARIOS)
    parser.add_argument("--disk-memory", action="store_true", help="keep second copies on disks, in the scenarios that can")
    parser.add_argument("--upgrade-from", metavar="BINARY", help="also upgrade a rack from this earlier release")
    parser.add_argument("--library", metavar="CHECKOUT", type=Path, help="also build tasks on this checkout's client")
    parser.add_argument("--self-test", action="store_true", help="only show that the checkers reject wrong records")
    args = parser.parse_args()

    checker.locate(args.binary)
    print(f"the checkers rejected all {selftest.run()} wrong records")
    if args.self_test:
        return 0
    binary = shutil.which(args.binary)
    if binary is None or shutil.which("redis-server") is None:
        parser.error(f"needs redis-server and {args.binary}; name another build with --binary")
    total = Scorecard("all")
    usual = ON_ANY_BLADES if args.disk_memory else list(SCENARIOS)
    names = (usual if args.only is None else args.only) + list(UPGRADES) * bool(args.upgrade_from)
    library = build_puppet(args.library.resolve()) if args.library else None
    with ProcessPoolExecutor(len(names)) as pool:
        binary = str(Path(binary).resolve())
        runs = [pool.submit(play, name, binary, library, args) for name in names]
        for run in runs:
            total.absorb(run.result())
    print(total.report())
    return 1 if total.failures else 0


if __name__ == "__main__":
    sys.exit(main())
