#!/usr/bin/env python3
"""Times the rebuild of a memory blade from more and more sources, with each blade on a host of its own.

The hosts are network namespaces. It needs root and fio, and the binaries take turns.
"""

import argparse
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import namespaces, rebuilds
from harness.namespaces import Host, Hosts, inside, run


def hosts(blades: int) -> dict[str, Host]:
    """The tasks and the switch each get an eighth of the cores, and the blades divide the rest."""
    cores = sorted(os.sched_getaffinity(0))
    eighth = max(1, len(cores) // 8)
    tasks, switch, rest = tuple(cores[:eighth]), tuple(cores[eighth : 2 * eighth]), cores[2 * eighth :]
    shares = [tuple(rest[number % len(rest) :: blades]) for number in range(blades)]
    memory = {f"mem{number}": Host("memory = 1", cores=share) for number, share in enumerate(shares)}
    return {"proc": Host("processors = 1", cores=tasks), "switch": Host("switches = 1", "ctl0", switch), **memory}


def limit_links(rack: Hosts, gbit: float) -> None:
    for host in rack.hosts:
        for where, device in (host, "wire"), (rack.hub, f"to-{host}"):
            run(inside(where, "tc", *f"qdisc add dev {device} root tbf rate {gbit}gbit burst 512kb latency 20ms".split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--blades", type=int, default=12)
    parser.add_argument("--sources", type=int, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--mib", type=int, default=4096, help="the data on the blade that dies")
    parser.add_argument("--rate", type=int, default=20_000, help="the tenants' requests a second")
    parser.add_argument("--gbit", type=float, help="the rate of every host's link")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    for binary in args.binaries * args.repeats:
        with namespaces.started(os.path.abspath(binary), hosts(args.blades), "proc", None, 8) as rack:
            if args.gbit:
                limit_links(rack, args.gbit)
            for sources in args.sources:
                figures = rebuilds.measure(rack.seen_from("proc"), sources, args.mib, args.rate)
                print(binary, *(f"{name}={value}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
