#!/usr/bin/env python3
"""Reboots one blade host and then destroys the other, under a mirrored program and a volume. Both must survive.

While the first host is away, the rack rebuilds every copy on the second. It must call that degraded, and must move the
copies apart when the first returns. Each host is a network namespace. Needs root, iproute2, nftables and nbdcopy.
"""

import argparse
import json
import random
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import PATIENCE_SECONDS, Host, Hosts, Status, run, started

HOSTS = {
    "a": Host("switches = 1", "ctl0"),
    "b": Host("switches = 1", "ctl1"),
    "c": Host("memory = 2, storage = 2"),
    "g": Host("memory = 2, storage = 2"),
    "d": Host("processors = 1"),
    "e": Host("processors = 1", "ctl2"),
}
VOLUME_BYTES = 4 << 20

# For each line that it reads, the program checks all its memory, and then fills that and 8 MiB more with new data.
PROGRAM = """
import random, sys
blocks = []
for turn, _ in enumerate(sys.stdin):
    right = all(block == random.Random(f"{turn - 1} {n}").randbytes(1 << 20) for n, block in enumerate(blocks))
    blocks = [random.Random(f"{turn} {n}").randbytes(1 << 20) for n in range(max(24, len(blocks) + 8))]
    print("right" if right else "wrong", flush=True)
"""


class Tenant:
    """A program with most of its memory remote, and an exported volume."""

    def __init__(self, rack: Hosts) -> None:
        self.rack, self.dice, self.written = rack, random.Random(1), bytes(VOLUME_BYTES)
        rack.ask("volume", "create", "data", "--size", str(VOLUME_BYTES))
        self.uri = rack.ask("export", "data").strip()
        argv = rack.command(rack.client, "run", "--name", "program", "--local", "16MiB", "--", sys.executable)
        self.program = subprocess.Popen([*argv, "-c", PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def program_is_right(self) -> bool:
        assert self.program.stdin and self.program.stdout
        if self.program.poll() is not None:
            return False
        self.program.stdin.write(b"\n")
        self.program.stdin.flush()
        return self.program.stdout.readline() == b"right\n"

    def volume_is_right(self) -> bool:
        """Returns whether the volume holds the last flushed data. If it does, new data is written to it."""
        image = self.rack.folder / "image"
        copy = ["timeout", str(PATIENCE_SECONDS), "nbdcopy", "--flush"]
        if subprocess.run([*copy, self.uri, image], check=False).returncode or image.read_bytes() != self.written:
            return False
        self.written = self.dice.randbytes(VOLUME_BYTES)
        image.write_bytes(self.written)
        run([*copy, str(image), self.uri])
        return True


def stores(status: Status) -> list[Status]:
    """The volume and the program's private memory."""
    return [*status["volumes"], *(task["private"] for task in status["tasks"] if task["private"])]


def lie_on(status: Status, hosts: list[str]) -> bool:
    """Whether every mirror group has its whole copies on just these hosts."""
    host = {part["name"]: part["host"] for part in status["parts"]}
    extents = [extent for store in stores(status) for extent in store["extents"]]
    return bool(extents) and all(sorted(host[blade] for blade in extent["blades"]) == hosts for extent in extents)


def play(rack: Hosts) -> list[str]:
    """Plays the sequence, and returns the failed checks. It goes on after a failure, to show what that leads to."""
    failures = []

    def check(claim: str, holds: bool) -> None:
        print(f"{'ok  ' if holds else 'FAIL'} {claim}", flush=True)
        if not holds:
            failures.append(claim)

    def check_data(when: str) -> None:
        check(f"the program's memory is right {when}", tenant.program_is_right())
        check(f"the volume is right {when}", tenant.volume_is_right())

    def at_risk(host: str) -> list[str] | None:
        argv = rack.command(rack.client, "what-if", "--json", host)
        answer = subprocess.run(argv, check=False, stdout=subprocess.PIPE)
        return None if answer.returncode else list(json.loads(answer.stdout)["tasks"])

    tenant = Tenant(rack)
    check_data("at first")
    status = rack.await_health()
    check("the copies start on c and g", lie_on(status, ["c", "g"]) and len(stores(status)) == 2)
    check("the program has remote memory", any(task["remote_bytes"] > 8 << 20 for task in status["tasks"]))

    with rack.without_power("g"):
        rack.wait_until("the copies to be rebuilt on c", lambda status: lie_on(status, ["c", "c"]))
        check_data("while g is away")
        status = rack.wait_until("the new memory to have two copies", lambda status: lie_on(status, ["c", "c"]))
        degraded = [store["state"] == "degraded" and "share host c" in store["cause"] for store in stores(status)]
        check("the volume and the program's memory are degraded", degraded == [True, True])
        check("the rack's headline says so", "share a host" in rack.ask("status").splitlines()[0])
        check("the list of volumes says so", "share host c" in rack.ask("volume", "list"))
        check("an event says so", any("degraded" in line for line in rack.ask("events").splitlines()))
        check("what-if says that the program would die with c", "program" in (at_risk("c") or []))

    check("the copies are on c and g when the rack is healthy again", lie_on(rack.await_health(), ["c", "g"]))
    check("what-if says that nobody would die with c", at_risk("c") == [])

    with rack.without_power("c", disk_too=True):
        check_data("after the loss of c and its disks")
    if not failures:
        check("the copies are on the new c and on g", lie_on(rack.await_health(), ["c", "g"]))
        check_data("at the end")
        rack.ask("scrub")
        tenant.program.communicate()
        check("the program ends cleanly", tenant.program.returncode == 0)
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    args = parser.parse_args()
    with started(args.binary, HOSTS, "d", args.keep) as rack:
        failures = play(rack)
        if failures:
            print(rack.ask("events"), rack.ask("status"), sep="\n", file=sys.stderr)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
