#!/usr/bin/env python3
"""Runs self-checking programs on one rack whose switches, processors and memory blades each have a machine.

`prepare` writes a topology and its credentials into a folder. Copy that to every machine, and run `fatewire up` there.
Then start `play` on the processors' machines. It needs root and cc. Once its programs are full, it prints a line of
JSON each second. Break machines meanwhile. At SIGTERM it checks every page, and exits with 1 unless all are right.
`watch` prints what any machine has spent so far, each second. `rebuilds`, on one processor's machine of an otherwise
idle rack, prints the rate of a rebuild for each number of sources. It needs fio.
`soak`, on the processors' machines, runs the checked loads of check-bad-links.py. `disturb`, with the same arguments on
every machine, meanwhile spoils one machine's link after another. It needs nftables, and clocks that agree.
`move` takes a checked Redis back and forth between the first two processor blades. Their machines need CRIU.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import rebuilds
from harness.driver import Rack, wait_for
from moves.client import Client
from moves.servers import CLASS, Redis
from tenancy.account import cores_seconds
from tenancy.usage import read

LOADS = {
    "deep": ["bench", "pages", "--size=64MiB", "--clients=2"],
    "thin": ["bench", "pages", "--size=64MiB", "--clients=24", "--depth=1"],
    "nbd": ["bench", "pages", "--size=64MiB", "--clients=1", "--nbd"],
    "chaos": ["chaos", "--no-faults"],
}
# Whether each fault drops what its host receives, and what it sends.
FAULTS = {"flap": (True, True), "deaf": (True, False), "mute": (False, True), "loss": (True, True)}


def report(**figures: object) -> None:
    print(json.dumps({"at": round(time.time(), 3), **figures}), flush=True)


def prepare(args: argparse.Namespace) -> int:
    """The first three machines, beginning with the switches', also have the controller's replicas."""
    lines = [f"pipelines = {args.pipelines}", f'round_trip = "{args.round_trip}"', f'blade_size = "{args.blade_size}"']
    kinds = ("switches", "processors", "memory")
    machines = [(kind, number, address) for kind in kinds for number, address in enumerate(vars(args)[kind])]
    for index, (kind, number, address) in enumerate(machines):
        share = f"{kind} = 1" + ", storage = 1" * (kind == "memory" and number < args.storage)
        lines += [f"[hosts.{kind[0]}{number}]", f'address = "{address}"', f"racks.0 = {{ {share} }}"]
        lines += [f'controllers = ["ctl{index}"]'] if index < 3 else []
    args.folder.mkdir(parents=True, exist_ok=True)
    (topology := args.folder / "topology.toml").write_text("\n".join(lines) + "\n")
    return subprocess.run([args.binary, "credentials", "--topology", topology], check=False).returncode


def progress(program: subprocess.Popen[bytes]) -> list[int]:
    """The touches since the last call, and the longest one's microseconds. It waits until the program is full or has ended."""
    assert program.stdin and program.stdout
    with contextlib.suppress(BrokenPipeError):
        program.stdin.write(b"\n")
    return list(map(int, program.stdout.readline().split())) or [0, 0]


def play(args: argparse.Namespace) -> int:
    rack = Rack(args.binary, args.dir)
    signals: list[int] = []  # Setting an event in a handler can deadlock.
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    with tempfile.TemporaryDirectory() as folder:
        source = Path(__file__).parents[1] / "tenancy/programs/hold.c"
        subprocess.run(["cc", "-O2", "-pthread", source, "-o", f"{folder}/hold"], check=True)
        argv = [*rack.command, "run", f"--local={args.local_mib or args.mib // 4}MiB", "--", f"{folder}/hold", str(args.mib)]
        pipe = subprocess.PIPE
        programs = [subprocess.Popen(argv, stdin=pipe, stdout=pipe, bufsize=0) for _ in range(args.programs)]
        report(began=len(programs))
        while not signals:
            time.sleep(1)
            touches, micros = zip(*map(progress, programs), strict=True)
            report(touches=sum(touches), longest_ms=max(micros) // 1000, ended=sum(it.poll() is not None for it in programs))
        for program in programs:
            assert program.stdin
            program.stdin.close()
        statuses = [program.wait() for program in programs]
    report(statuses=statuses)
    return int(any(statuses))


def time_rebuilds(args: argparse.Namespace) -> int:
    rack = Rack(args.binary, args.dir)
    for sources in args.sources:
        rack.heal()  # A blade that has died often is held out for a while.
        report(**rebuilds.measure(rack, sources, args.mib, args.rate))
    return 0


def soak(args: argparse.Namespace) -> int:
    rack, has_failed = Rack(args.binary, args.dir), False
    while time.time() + args.seconds < args.until:
        argvs = {name: [*rack.command, *LOADS[name], "--json", f"--seconds={args.seconds}"] for name in args.loads}
        loads = {name: subprocess.Popen(argv, stdout=subprocess.PIPE) for name, argv in argvs.items()}
        for name, load in loads.items():
            result = json.loads(load.communicate()[0] or "{}")
            report(load=name, status=load.returncode, result=result)
            has_failed |= load.returncode != 0
        time.sleep(1)
    return int(has_failed)


def drop(packets: str, begin: float, end: float) -> None:
    """Drops what arrives from or for the rack's ports. A sender's TCP would notice a drop on its own machine."""
    ports = "tcp sport 7400-7999", "tcp sport != 7400-7999 tcp dport 7400-7999"
    rules = "".join(f"iifname != lo {it} {packets} drop; " for it in ports)
    table = f"table ip bad {{ chain bad {{ type filter hook input priority 0; {rules}}}; }}"
    # One process makes both changes, since starting another would lengthen the cut.
    with subprocess.Popen(["nft", "--interactive"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as nft:
        for at, command in (begin, table), (end, "delete table ip bad"):
            time.sleep(max(0, at - time.time()))
            print(command, file=nft.stdin, flush=True)


def disturb(args: argparse.Namespace) -> int:
    """Every machine draws the same faults from the seed, and does its share of each."""
    dice, at = random.Random(args.seed), args.begin
    while at < args.until:
        host, fault, one_in = dice.choice(args.addresses), dice.choice(list(FAULTS)), dice.choice([20, 50, 200])
        down, up = dice.uniform(1, 6) if fault == "loss" else dice.uniform(0.02, 0.6), dice.uniform(0.2, 1)
        is_here, chance = host == args.address, f"numgen random mod {one_in} == 0" * (fault == "loss")
        for _ in range(1 if chance else dice.randint(1, 6)):
            if FAULTS[fault][not is_here]:
                drop(chance if is_here else f"ip saddr {host} {chance}", at, at + down)
                report(host=host, fault=fault, seconds=round(time.time() - at, 3), one_in=one_in if chance else 1)
            at += down + up
    return 0


def move(args: argparse.Namespace) -> int:
    rack, server = Rack(args.binary, args.dir), Redis((args.mib << 20) // args.value_bytes, args.value_bytes)
    rack.timeout = 600
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as spec:
        print("version = 1", CLASS, sep="\n", file=spec, flush=True)
        rack.must("fate", "apply", spec.name)
    rack.must("tenant", "user", "default", "root")
    rack.must("run", "--detach", "--name=cache", "--fate=svc", f"--local={args.local_mib}MiB", "--", *server.command(Path("/")))
    statuses = []
    with contextlib.closing(Client(server, args.addresses)) as client:
        for _ in range(args.moves):
            time.sleep(3)
            task = rack.rows("tasks")["cache"]
            target = "p1-r0-proc0" if task["processor"] == "p0-r0-proc0" else "p0-r0-proc0"
            began, usual, client.gap = time.monotonic(), client.gap, 0
            done = rack.call("move", "cache", f"--to={target}", "--json")
            seconds = round(time.monotonic() - began, 2)
            time.sleep(3)
            client.await_answer()
            statuses.append(done.returncode)
            gaps = {"gap_before_ms": round(usual * 1000), "gap_ms": round(client.gap * 1000)}
            report(remote_mib=task["remote_bytes"] >> 20, seconds=seconds, **gaps, wrong=len(client.wrong), said=done.stdout + done.stderr)
            client.gap = 0
        client.wants_all = True  # Its own `check_all` is too impatient for a slow network.
        assert wait_for(lambda: not client.wants_all, 3600), "not every key was read"
    rack.must("stop", "cache")
    report(statuses=statuses, answers=client.answers, cold_starts=client.cold, wrong=client.wrong)
    return int(any([*statuses, client.cold, client.wrong]))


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
    step.add_argument("--storage", type=int, default=0, help="how many memory hosts also have a storage blade")
    step.add_argument("--pipelines", type=int, default=4)
    step.add_argument("--round-trip", default="2ms")
    step.add_argument("--blade-size", default="1TiB")
    step.set_defaults(step=prepare)
    step = steps.add_parser("play")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--programs", type=int, default=8)
    step.add_argument("--mib", type=int, default=3072, help="each program's memory")
    step.add_argument("--local-mib", type=int, help="how much of that is local, if not a quarter")
    step.set_defaults(step=play)
    step = steps.add_parser("rebuilds")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--sources", type=int, nargs="+", default=[1, 2, 4])
    step.add_argument("--mib", type=int, default=2048, help="the data on the blade that is declared dead")
    step.add_argument("--rate", type=int, default=1000, help="the tenants' requests a second")
    step.set_defaults(step=time_rebuilds)
    step = steps.add_parser("soak")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    step.add_argument("--seconds", type=int, default=120, help="the length of each round")
    step.add_argument("--until", type=float, required=True, metavar="UNIX_TIME")
    step.set_defaults(step=soak)
    step = steps.add_parser("disturb")
    step.add_argument("--addresses", nargs="+", required=True, help="of the machines that have faults")
    step.add_argument("--address", required=True, help="of this one")
    step.add_argument("--seed", type=int, default=1)
    for end in ("begin", "until"):
        step.add_argument(f"--{end}", type=float, required=True, metavar="UNIX_TIME")
    step.set_defaults(step=disturb)
    step = steps.add_parser("move")
    step.add_argument("--dir", required=True, help="this machine's cluster folder")
    step.add_argument("--addresses", nargs=2, required=True, help="of the hosts p0 and p1")
    step.add_argument("--mib", type=int, default=2048)
    step.add_argument("--local-mib", type=int, default=256)
    step.add_argument("--value-bytes", type=int, default=45000, help="a multiple of 500")
    step.add_argument("--moves", type=int, default=6)
    step.set_defaults(step=move)
    steps.add_parser("watch").set_defaults(step=watch)
    args = parser.parse_args()
    return int(args.step(args))


if __name__ == "__main__":
    sys.exit(main())
