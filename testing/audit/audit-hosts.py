#!/usr/bin/env python3
"""The audit of `audit.py`, for a new rack on several hosts. It makes no faults: break the hosts while it records.

Run `keep` on every host before `up`, again after it loses power, and `record` on one that is not stopped or restarted.
Both need root and a processor blade. `keep` needs cc, and offers the rack's test data to anyone who can reach it.
"""

import argparse
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from auditor import checker, host_workload, hosts, selftest
from auditor.rack import AuditRack
from auditor.scorecard import Scorecard


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--dir", required=True, type=Path, help="this host's cluster folder")
    parser.add_argument("--out", required=True, type=Path, help="a folder for logs and the record")
    parser.add_argument("--port", type=int, default=8400, help="the first of the four ports that `keep` takes")
    roles = parser.add_subparsers(dest="role", required=True)
    keep = roles.add_parser("keep")
    keep.add_argument("address", help="this host's address in the topology")
    keep.add_argument("others", nargs="*", help="the other hosts' addresses, without which no partition is seen")
    record = roles.add_parser("record")
    record.add_argument("--seconds", type=float, default=180, help="every fault must have been undone by then")
    record.add_argument("--only", choices=["flushes", "unflushed"], help="for power cuts of all of a volume's copies")
    args = parser.parse_args()

    args.out.mkdir(parents=True, exist_ok=True)
    rack, score = AuditRack(args.binary, args.out, args.dir), Scorecard("hosts")
    if args.role == "keep":
        host_workload.keep(rack, args.dir, socket.gethostbyname(args.address), args.others, args.port)
    checker.locate(args.binary)
    print(f"the checkers rejected all {selftest.run()} wrong records")
    hosts.record(rack, score, args.port, args.seconds, args.only)
    print(score.report())
    return 1 if score.failures else 0


if __name__ == "__main__":
    sys.exit(main())
