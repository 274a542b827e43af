#!/usr/bin/env python3
"""Checks that ordinary programs give their native results under `fatewire run`. Run it as root."""

import argparse
import re
import signal
import sys
import tempfile
import time
import venv
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from shutil import copytree, which

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor.rack import AuditRack
from harness.driver import Json
from tenancy.jobs import JOBS, Failed, Job, prepare
from tenancy.runs import common_options, measure, measure_against, paged, scratch_rack

SMALL = ("--processors", "1", "--memory", "3", "--pipelines", "2")
REMOTE_SHARE_MIN = 0.25
"""The share of a job's peak that must be on the blades when one of them is killed."""
STORM: list[tuple[list[str], float]] = [
    (["memory"], 0),
    (["active"], 0),
    (["memory"], 2),
    (["active"], 2),
    (["processor"], 0.3),
    (["active", "standby"], 12),
]
"""The parts that each fault strikes, and the seconds for which it pauses them. With zero it kills them."""
CPYTHON = ["test_mmap", "test_threading", "test_subprocess"]
STRESSORS = ["vm", "mmap", "mremap", "madvise", "mprotect", "mincore", "malloc", "fork", "vfork", "pthread", "futex"]
REDIS_UNITS = [
    *(f"unit/type/{name}" for name in ("string", "hash", "set", "list-2", "stream-cgroups")),
    *(f"unit/{name}" for name in ("keyspace", "dump", "multi", "scan", "pubsub", "lazyfree")),
    "integration/rdb",
]


def faults(name: str, args: argparse.Namespace, scratch: Path) -> str:
    """Runs each job with a quarter local. Part-way, kills a blade that holds its pages, and then the active switch."""
    job = prepare(name, scratch, args.scale)
    native = measure(job)
    with scratch_rack(args.fatewire, *SMALL) as rack, ThreadPoolExecutor(1) as pool:
        prefix = paged(rack, native.peak_mib / 4, "--name", "job")
        active, began = rack.having("active"), time.monotonic()
        run = pool.submit(measure_against, native, job, prefix, args.limit)

        def await_in_mid_run(what: str, holds: Callable[[Json, dict[str, Json]], bool]) -> Json:
            while not run.done():
                status = rack.status()
                parts = {part["name"]: part for part in status["parts"]}
                for task in status["tasks"]:
                    if task["state"] == "running" and task["remote_bytes"] and holds(task, parts) and not run.done():
                        return dict(task)
                time.sleep(0.01)
            run.result()
            raise Failed(f"it ended before {what}; raise --scale")

        enough = native.peak_mib * REMOTE_SHARE_MIN * 2**20
        task = await_in_mid_run("enough was remote", lambda task, _: task["remote_bytes"] >= enough)
        blade, first = task["blades"][0], time.monotonic() - began
        rack.kill(blade, settle=0)
        await_in_mid_run("the blade was declared dead", lambda _, parts: parts[blade]["state"] == "dead")
        rack.kill(active, settle=0)
        second = time.monotonic() - began
        await_in_mid_run(
            "the standby took over",
            lambda _, parts: any(part["role"] == "active" and name != active for name, part in parts.items()),
        )
        seconds = run.result().seconds
    return (
        f"{native.peak_mib:.0f} MiB natively; {blade} killed at {first:.1f} s with {task['remote_bytes'] >> 20} MiB"
        f" remote, and the switch at {second:.1f} s, of {seconds:.1f} s"
    )


def storms(name: str, args: argparse.Namespace, scratch: Path) -> str:
    """Runs each job with a quarter local, while blades and switches are paused and killed in turn."""
    job = prepare(name, scratch, args.scale)
    native, played = measure(job), 0
    local = native.peak_mib / 4
    with scratch_rack(args.fatewire, *SMALL) as rack, ThreadPoolExecutor(1) as pool:
        run = pool.submit(measure_against, native, job, paged(rack, local, "--name", "job"), args.limit)
        while not run.done():
            time.sleep(0.3)
            task = rack.rows("tasks").get("job")
            if task and task["state"] == "running" and task["remote_bytes"]:
                way, blade = task["followed_by"], task["blades"][0]
                victims, seconds = STORM[played % len(STORM)]
                names = {"memory": blade, "processor": task["processor"]}
                parts = [names.get(victim) or rack.having(victim) for victim in victims]
                (rack.pause if seconds else rack.kill)(*parts)
                time.sleep(seconds)
                rack.heal()
                played += 1
        seconds = run.result().seconds
    if played < len(STORM):
        raise Failed(f"it ended after {played} faults; raise --scale")
    return f"{played} faults in {seconds:.0f} s, with {local:.0f} MiB local; followed by the {way}"


def suites(name: str, args: argparse.Namespace, scratch: Path) -> str:
    """Runs other people's tests with little memory local. Each unit must pass."""
    local, summary = 8, r"Total tests: .*|Tests result: .*"
    if name in CPYTHON:
        # One test fails, natively too, if a site package has imported `threading`.
        venv.create(scratch / name, symlinks=True)
        local, command = 4, [str(scratch / name / "bin/python"), "-m", "test", "--verbose", name]
    elif name in STRESSORS:
        sizes = [f"--{name}-bytes", "32M"] if name in ("vm", "mmap", "mremap") else []
        sizes += ["--malloc-bytes", "16K", "--malloc-max", "2048"] if name == "malloc" else []
        local, summary = 4, r"successful run completed.*"
        command = ["stress-ng", f"--{name}", "2", *sizes, "--verify", "--timeout", "5", "--stdout"]
    else:
        tree = copytree(args.redis_source / "tests", scratch / name / "tests").parent
        (tree / "src").mkdir()
        for tool in ("server", "cli", "benchmark", "check-aof", "check-rdb"):
            (tree / f"src/redis-{tool}").symlink_to(which(f"redis-{tool}") or "missing")
        port = 21000 + 400 * REDIS_UNITS.index(name)
        options = f"--single {name} --clients 1 --baseport {port} --portcount 200"
        # The suite crashes a server that takes ten seconds to save, as this test's 100 MB can with 8 MiB local.
        options += " --skiptest 'client freed during loading'"
        summary = r"All tests passed without errors"
        command = ["sh", "-c", f'cd "$0" && TERM=dumb exec tclsh tests/test_helper.tcl {options}', str(tree)]
    output, remote = scratch / f"{name.replace('/', '-')}.out", 0
    job = Job(
        [
            "sh",
            "-c",
            '"$@" > "$0" 2>&1 || { { tail -n 8 "$0"; grep -A 9 ^FAIL: "$0"; } >&2; exit 1; }',
            str(output),
            *command,
        ]
    )
    with scratch_rack(args.fatewire, *SMALL) as rack, ThreadPoolExecutor(1) as pool:
        run = pool.submit(measure, job, paged(rack, local), args.limit, 1)
        while not run.done():
            remote = max(remote, remote_bytes(rack))
            time.sleep(0.1)
        seconds = run.result().seconds
    text = output.read_text(errors="replace")
    if not (verdict := re.search(summary, text)):
        raise Failed(f"it gave no verdict: {text[-300:]}")
    if name in CPYTHON and remote < local * 2**20:
        raise Failed(f"only {remote} bytes were ever remote")
    count = f", {text.count('[ok]')} tests" if name in REDIS_UNITS else ""
    return f"{verdict[0]}{count}; {seconds:.0f} s with {local} MiB local and up to {remote / 2**20:.1f} MiB remote"


def remote_bytes(rack: AuditRack) -> int:
    return sum(task["remote_bytes"] for task in rack.status()["tasks"])


def main() -> None:
    shared = argparse.ArgumentParser(add_help=False, parents=[common_options()])
    shared.add_argument("--at-once", type=int, default=4, help="how many to run side by side, each on its own rack")
    shared.add_argument("--limit", type=float, default=600, help="seconds for each")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sub = commands.add_parser("faults", help=faults.__doc__, parents=[shared])
    services = ["redis-bgsave", "memcached", "gcc", "rustc", "sandbox", "duckdb", "java", "go"]
    sub.add_argument("--only", nargs="+", choices=JOBS, default=services)
    sub.set_defaults(run=faults)
    sub = commands.add_parser("storms", help=storms.__doc__, parents=[shared])
    sub.add_argument("--only", nargs="+", choices=JOBS, default=["redis-bgsave", "gcc", "postgres"])
    sub.set_defaults(run=storms)
    sub = commands.add_parser("suites", help=suites.__doc__, parents=[shared])
    units = [*CPYTHON, *REDIS_UNITS, *STRESSORS]
    sub.add_argument("--only", nargs="+", choices=units, default=units, metavar="UNIT")
    sub.add_argument("--redis-source", type=Path, help="the source of the installed Redis, as `apt-get source` gives")
    sub.set_defaults(run=suites)
    args = parser.parse_args()
    if set(args.only) & set(REDIS_UNITS) and not args.redis_source:
        parser.error("Redis's tests need --redis-source")

    def passes(name: str) -> bool:
        try:
            print(f"{name}: right. {args.run(name, args, Path(scratch))}", flush=True)
        except (Failed, TimeoutError) as failure:
            print(f"{name}: FAILED. {failure}", flush=True)
            return False
        return True

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fatewire-jobs-") as scratch, ThreadPoolExecutor(args.at_once) as pool:
        sys.exit(0 if all(list(pool.map(passes, args.only))) else 1)


if __name__ == "__main__":
    main()
