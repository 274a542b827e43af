#!/usr/bin/env python3
"""Runs self-checking programs on one rack whose switches, processors and memory blades each have a machine.

`prepare` writes a topology and its credentials into a folder. Copy that to every machine, and run `fatewire up` there.
Then start `play` on the processors' machines. It needs root and cc. Once its programs are full, it prints a line of
JSON each second. Break machines meanwhile. At SIGTERM it checks every page, and exits with 1 unless all are right.
`watch` prints what any machine has spent so far, each second. `rebuilds`, on one processor's machine of an otherwise
idle rack, prints the rate of a rebuild for each number of sources. It needs fio.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import rebuilds
from harness.driver import Rack
from tenancy.account import cores_seconds
from tenancy.usage import read


def prepare(args: argparse.Namespace) -> int:
    """The first three machines, beginning with the switches', also have the controller's replicas."""
    lines = [f"pipelines = {args.pipelines}", f'round_trip = "{args.round_trip}"']
    kinds = ("switches", "processors", "memory")
    machines = [(kind, number, address) for kind in kinds for number, address in enumerate(vars(args)[kind])]
    for index, (kind, number, address) in enumerate(machines):
        lines += [f"[hosts.{kind[0]}{number}]", f'address = "{address}"', f"racks.0 = {{ {kind} = 1 }}"]
        lines += [f'controllers = ["ctl{index}"]'] if index < 3 else []
    args.folder.mkdir(parents=True, exist_ok=True)
    (topology := args.folder / "topology.toml").write_text("\n".join(lines) + "\n")
    return subprocess.run([args.binary, "credentials", "--topology", topology], check=False).returncode


def progress(program: subprocess.Popen[bytes]) -> list[int]:
    """The touches since the last call, and the longest one's microseconds. It waits until the program is full."""
    assert program.stdin and program.stdout
    program.stdin.write(b"\n")
    return list(map(int, program.stdout.readline().split())) or sys.exit(f"a program ended with {program.wait()}")


def play(args: argparse.Namespace) -> int:
    rack, began = Rack(args.binary, args.dir), time.monotonic()
    signals: list[int] = []  # Setting an event in a handler can deadlock.
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))

    def report(**figures: object) -> None:
        print(json.dumps({"at": time.time(), "seconds": round(time.monotonic() - began, 1), **figures}), flush=True)

    with tempfile.TemporaryDirectory() as folder:
        source = Path(__file__).parents[1] / "tenancy/programs/hold.c"
        subprocess.run(["cc", "-O2", "-pthread", source, "-o", f"{folder}/hold"], check=True)
        argv = [*rack.command, "run", f"--local={args.mib // 4}MiB", "--", f"{folder}/hold", str(args.mib)]
        pipe = subprocess.PIPE
        programs = [subprocess.Popen(argv, stdin=pipe, stdout=pipe, bufsize=0) for _ in range(args.programs)]
        while not signals:
            time.sleep(1)
            touches, micros = zip(*map(progress, programs), strict=True)
            status = rack.status()
            report(
                touches=sum(touches),
                longest_ms=max(micros) // 1000,
                remote_mib=sum(task["remote_bytes"] for task in status["tasks"]) >> 20,
                degraded_groups=status["racks"][0]["degraded_groups"],
                dead=[part["name"] for part in status["parts"] if part["state"] == "dead"],
            )
        for program in programs:
            assert program.stdin
            program.stdin.close()
        statuses = [program.wait() for program in programs]
    report(statuses=statuses)
    return int(any(statuses))


def time_rebuilds(args: argparse.Namespace) -> int:
    for sources in args.sources:
        print(json.dumps(rebuilds.measure(Rack(args.binary, args.dir), sources, args.mib, args.rate)), flush=True)
    return 0


def watch(_: argparse.Namespace) -> int:
    """In seconds and bytes. A process that ends leaves its name's sum."""
    tick, cores = os.sysconf("SC_CLK_TCK"), os.sched_getaffinity(0)
    while True:
        names: Counter[str] = Counter()
        for stat in Path("/proc").glob("[0-9]*/stat"):
            name, _name_ends, rest = read(stat).partition("(")[2].rpartition(") ")
            names[name] += sum(map(int, rest.split()[11:13]))
        row = {"at": time.time(), "cores": len(cores)} | {it: us / 1e6 for (_all, it), us in cores_seconds(cores).items()}
        links = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
        traffic = {link[0]: {"received": int(link[1]), "sent": int(link[9])} for link in links}
        busy = {name: ticks / tick for name, ticks in names.most_common(8)}
        print(json.dumps({**row, "processes": busy, "links": traffic}), flush=True)
        time.sleep(1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("prepare")
    step.add_argument("folder", type=Path)
    for kind in ("switches", "processors", "memory"):
        step.add_argument(f"--{kind}", nargs="+", required=True, metavar="ADDRESS", help=f"hosts {kind[0]}0 and on")
    step.add_argument("--pipelines", type=int, default=4)
    step.add_argument("--round-trip", default="2ms")
    step.set_defaults(step=prepare)
    step = steps.add_parser("play")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--programs", type=int, default=8)
    step.add_argument("--mib", type=int, default=3072, help="each program's memory, of which a quarter is local")
    step.set_defaults(step=play)
    step = steps.add_parser("rebuilds")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--sources", type=int, nargs="+", default=[1, 2, 4])
    step.add_argument("--mib", type=int, default=2048, help="the data on the blade that is declared dead")
    step.add_argument("--rate", type=int, default=1000, help="the tenants' requests a second")
    step.set_defaults(step=time_rebuilds)
    steps.add_parser("watch").set_defaults(step=watch)
    args = parser.parse_args()
    return int(args.step(args))


if __name__ == "__main__":
    sys.exit(main())
