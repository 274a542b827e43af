#!/usr/bin/env python3
"""Measures a container's milliseconds from start to end, with runc and with `fatewire-runc`.

The runtimes take turns, and every answer is compared with runc's. It prints medians, with the range in brackets. Run it as root.
It needs runc and a static busybox.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tenancy.jobs import Failed, call
from tenancy.runs import common_options, scratch_rack

JOBS = {"true": ["true"], "short": ["sh", "-c", "for number in $(seq 300); do /bin/expr $number + 1; done | md5sum"]}


def make_bundle(folder: Path, root: Path, command: list[str], notes: dict[str, str]) -> Path:
    folder.mkdir(parents=True)
    call(folder, "runc", "spec")
    config = json.loads((folder / "config.json").read_text())
    config["root"]["path"] = str(root)
    config["process"] |= {"terminal": False, "args": command}
    config["linux"]["cgroupsPath"] = root.parent.name
    (folder / "config.json").write_text(json.dumps(config | {"annotations": notes}))
    return folder


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common_options()])
    parser.add_argument("--other", type=Path, help="an older binary, which is measured too")
    parser.add_argument("--local", default="256MiB", help="the cap")
    parser.add_argument("--repeats", type=int, default=21)
    parser.add_argument("--jobs", nargs="+", default=list(JOBS), choices=JOBS)
    args = parser.parse_args()
    os.environ["FATEWIRE_PERMIT"] = "dir"
    times: dict[tuple[str, str], list[float]] = defaultdict(list)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fatewire-containers-")))
        root = folder / "root"
        (root / "bin").mkdir(parents=True)
        shutil.copy(shutil.which("busybox") or "busybox", root / "bin")
        call(folder, "chroot", root, "/bin/busybox", "--install", "-s", "/bin")
        systems: dict[str, tuple[Path, dict[str, str]]] = {"runc": (Path("runc"), {})}
        for name, binary in ("fatewire", args.fatewire), ("other", args.other):
            if binary:
                rack = stack.enter_context(scratch_rack(binary, "--processors", "1"))
                (folder / name).mkdir()
                (runtime := folder / name / "fatewire-runc").symlink_to(binary.resolve())
                systems[name] = runtime, {"fatewire.dir": rack.command[-1], "fatewire.local": args.local}
        bundles = {
            (job, name): make_bundle(folder / name / job, root, JOBS[job], notes)
            for job in args.jobs
            for name, (_, notes) in systems.items()
        }
        answers: dict[str, str] = {}
        for _ in range(args.repeats):
            for (job, name), bundle in bundles.items():
                began = time.monotonic()
                answer = call(bundle, systems[name][0], "--root", folder / "state", "run", "box")
                times[job, name].append((time.monotonic() - began) * 1000)
                if answers.setdefault(job, answer) != answer:
                    raise Failed(f"WRONG: {job}'s answer under {name} is not runc's")
    for (job, name), values in times.items():
        ratio = statistics.median(values) / statistics.median(times[job, "runc"])
        print(f"{job:8}{name:10}{statistics.median(values):8.1f} [{min(values):.0f}-{max(values):.0f}] {ratio:.2f}x")


if __name__ == "__main__":
    main()
