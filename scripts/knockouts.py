#!/usr/bin/env python3
"""Takes each protocol rule out of a copy of the tree, and expects the simulator to notice.

The rules are in testing/sim/knockouts.toml. The checkout itself is never changed.
"""

import argparse
import queue
import re
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

Edit = tuple[str, str, str]


class UnusableError(Exception):
    """A knock-out no longer fits the code."""


def patched(tree: Path, edits: list[Edit]) -> dict[Path, str]:
    """Returns the new contents of each file that the edits change."""
    files: dict[Path, str] = {}
    for name, old, new in edits:
        path = tree / name
        text = files.get(path) or path.read_text()
        found = list(re.finditer(r"\s*".join(map(re.escape, old.split())), text))
        if len(found) != 1:
            raise UnusableError(f"{name} has {old!r} {len(found)} times")
        files[path] = text[: found[0].start()] + new + text[found[0].end() :]
    return files


def run(tree: Path, *command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)


def simulate(tree: Path, seeds: int, jobs: int) -> tuple[str | None, list[str]]:
    """Runs the simulator, and returns the output line of the lowest failing seed and the scenarios that fail."""
    cargo = ["--profile", "sim", "--target-dir", "target", "-p", "fatewire-sim", f"-j{jobs}"]
    cargo += ["--config", "profile.sim.incremental=true"]
    built = run(tree, "cargo", "build", *cargo, "--bins", "--test", "scenarios")
    if built.returncode != 0:
        raise UnusableError("it does not build: " + built.stderr[built.stderr.find("error") :][:400])
    storms = run(tree, "target/sim/fatewire-sim", f"--seeds={seeds}", "--failures=1", f"--jobs={jobs}").stdout
    failures = re.findall(r"^seed \d+ fails: .*", storms, re.MULTILINE)
    tests = run(tree, "cargo", "test", *cargo, "--test", "scenarios", "--", "--skip", "storms").stdout
    first = min(failures, key=lambda line: int(line.split()[1]), default=None)
    return first, re.findall(r"^test (\S+) \.\.\. FAILED", tests, re.MULTILINE)


def knock_out(tree: Path, edits: list[Edit], seeds: int, jobs: int) -> tuple[bool, str]:
    """Returns whether the simulator detected the knock-out, and a description of how."""
    originals = {tree / name: (tree / name).read_text() for name, _, _ in edits}
    try:
        for path, text in patched(tree, edits).items():
            path.write_text(text)
        seed, scenarios = simulate(tree, seeds, jobs)
    except UnusableError as error:
        return False, f"    {error}"
    finally:
        for path, text in originals.items():
            path.write_text(text)
    lines = [seed[:160] if seed else f"none of {seeds} seeds fails", *(f"scenario {name}" for name in scenarios)]
    return bool(seed or scenarios), "\n".join(f"    {line}" for line in lines)


def copy_tree(to: Path) -> Path:
    to.mkdir(parents=True, exist_ok=True)
    files = run(ROOT, "git", "ls-files", "--cached", "--others", "--exclude-standard").stdout.splitlines()
    for name in files:
        source, target = ROOT / name, to / name
        # Leaving an unchanged file alone lets a kept folder reuse its build.
        if source.is_file() and not (target.exists() and target.read_bytes() == source.read_bytes()):
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(source.read_bytes())
    return to


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", help="the rules to take out (default: all)")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds to try for each")
    parser.add_argument("--trees", type=int, default=1, help="rules to try at once")
    parser.add_argument("--jobs", type=int, default=4, help="cores for each of those")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the builds between runs")
    parser.add_argument("--fit", action="store_true", help="only check that every edit still fits the code")
    args = parser.parse_args()
    rules = tomllib.loads((ROOT / "testing/sim/knockouts.toml").read_text())
    if unknown := set(args.rules) - set(rules):
        parser.error(f"there is no rule {min(unknown)}; see testing/sim/knockouts.toml")
    names = args.rules or list(rules)
    misfits = 0
    for name in names:
        try:
            patched(ROOT, rules[name]["edits"])
        except UnusableError as error:
            misfits += 1
            print(f"{name} no longer fits: {error}; update testing/sim/knockouts.toml")
    if args.fit or misfits:
        return int(misfits > 0)

    with tempfile.TemporaryDirectory(prefix="fatewire-knockouts-") as scratch, ThreadPoolExecutor(args.trees) as pool:
        trees: queue.Queue[Path] = queue.Queue()
        for index in range(args.trees):
            trees.put(copy_tree((args.keep or Path(scratch)) / str(index)))

        def attempt(edits: list[Edit]) -> tuple[bool, str]:
            tree = trees.get()
            try:
                return knock_out(tree, edits, args.seeds, args.jobs)
            finally:
                trees.put(tree)

        results = pool.map(attempt, [[], *(rules[name]["edits"] for name in names)])
        noticed, how = next(results)
        if noticed:
            pool.shutdown(cancel_futures=True)
            print(f"the simulator fails with no rule taken out:\n{how}")
            return 1
        missed = 0
        for name, (noticed, how) in zip(names, results, strict=True):
            missed += not noticed
            print(f"{'caught' if noticed else 'MISSED'}  {name}\n{how}", flush=True)
    print(f"{len(names) - missed} of {len(names)} caught")
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())
