#!/usr/bin/env python3
"""Breaks the hosts, links and disks of three controller replicas, and checks who leads, who votes and what status says.

Each scene has a fresh rack with checked load. Times are only reported. Each host is a network namespace. Needs root, cc,
iproute2, nftables, vde-switch and vde-wirefilter.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import PATIENCE_SECONDS, Host, Hosts, Status, both_ways, inside, run, signal_host, started

HOSTS = {
    "a": Host("switches = 1", "ctl0"),
    "b": Host("switches = 1", "ctl1"),
    "c": Host("memory = 2, storage = 1"),
    "d": Host("processors = 1"),
    "e": Host("processors = 1", "ctl2"),
}
REPLICAS = {host: share.controller for host, share in HOSTS.items() if share.controller}
CLIENT = "d"
RUN = ["run", "--local", "64MiB", "--"]
# Longer than a leader takes to decide on a handover.
CALM_SECONDS = 3.5
SLOW_FLUSH = Path(__file__).resolve().parents[2] / "crates/fatewire/tests/tenants/slow_flush.c"


def check(claim: str, holds: bool) -> None:
    print(f"{'ok  ' if holds else 'FAIL'} {claim}", flush=True)
    if not holds:
        sys.exit(1)


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"     {what}: {(time.monotonic() - start) * 1000:.0f} ms", flush=True)


def host_with(status: Status, role: str) -> str:
    return next((str(part["host"]) for part in status["parts"] if part["role"] == role), "")


def part_on(status: Status, host: str, kind: str) -> Status:
    return dict(next(part for part in status["parts"] if part["host"] == host and part["kind"] == kind))


def settled(rack: Hosts) -> Status:
    def apart(status: Status) -> bool:
        live = all(part["state"] == "live" for part in status["parts"])
        return live and host_with(status, "leader") not in ("", host_with(status, "active"))

    return rack.wait_until("a leader off the active switch's host", apart)


def raft_states(rack: Hosts) -> list[Status]:
    return [
        raft for replica in json.loads(rack.ask("controller", "list", "--json")) for raft in replica["racks"]
    ]


def term(rack: Hosts) -> int:
    return max(int(raft["term"]) for raft in raft_states(rack))


def await_leader_off(rack: Hosts, *hosts: str) -> None:
    with timed("until another replica leads"):
        rack.wait_until("another leader", lambda status: host_with(status, "leader") not in ("", *hosts))
    before = term(rack)
    time.sleep(CALM_SECONDS)
    check("the leader gives way, and the new one stays", term(rack) == before)


def await_dropped(rack: Hosts, host: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    voters = " and ".join(name for other, name in REPLICAS.items() if other != host)
    while not any(f'"voters":"{voters}"' in log for log in logs(rack)):
        if time.monotonic() > deadline:
            check(f"{REPLICAS[host]} loses its vote", False)
        time.sleep(0.1)


def logs(rack: Hosts) -> list[str]:
    return [log.read_text() for log in rack.folder.glob("*/logs/ctl*.log")]


def create(rack: Hosts, region: str) -> None:
    rack.ask("region", "create", region, "--size", "1MiB")


def reboot(rack: Hosts, host: str, wiped: bool) -> None:
    """Restarts a host. Unlike `without_power`, it does not touch the firewall rules that keep another host cut off."""
    run(inside(host, "ip", "link", "set", "wire", "down"))
    signal_host(host, signal.SIGKILL)
    time.sleep(0.5)
    if wiped:
        shutil.rmtree(rack.folder / host)
    run(inside(host, "ip", "link", "set", "wire", "up"))
    rack.up(host)


def placement(rack: Hosts) -> None:
    """Checks that the leader moves away from the active switch's host after each takeover."""
    spare = REPLICAS["e"]
    assert spare
    rack.ask("drain", spare)
    rack.wait_until("a leader beside the standby", lambda it: host_with(it, "leader") == host_with(it, "standby"))
    for _ in range(2):
        old = host_with(settled(rack), "active")
        run(rack.command(old, "restart", part_on(rack.await_health(), old, "switch")["name"]))
        await_leader_off(rack, host_with(rack.await_health(), "active"), "e")


def silent_with_leader(rack: Hosts) -> None:
    """The host of both the active switch and the leader goes silent."""
    active = host_with(settled(rack), "active")
    for host, replica in REPLICAS.items():
        if host != active:
            rack.ask("drain", replica)
    rack.wait_until("the leader to join the active switch", lambda status: host_with(status, "leader") == active)
    with rack.dropping(both_ways([active], rack.others(active))):
        time.sleep(1)
        rack.wait_until("a takeover", lambda status: host_with(status, "active") not in ("", active))
        create(rack, "after")
    check("a probe and not a timeout began the election", any("does not answer a probe" in log for log in logs(rack)))


def slow_leader(rack: Hosts) -> None:
    leader = host_with(settled(rack), "leader")
    with rack.delaying(leader, 60):
        await_leader_off(rack, leader)


def leader_cut_from_a_replica(rack: Hosts) -> None:
    status = settled(rack)
    leader, active = host_with(status, "leader"), host_with(status, "active")
    other = next(host for host in REPLICAS if host not in (leader, active))
    with rack.dropping(both_ways([leader], [other])):
        await_leader_off(rack, leader, other)
        check("every replica keeps its vote", not any(raft["without_vote"] for raft in raft_states(rack)))


def leader_cut_from_a_processor(rack: Hosts) -> None:
    """Checks that followers relay commands across a cut. The other replicas are drained, so that leadership cannot
    move.
    """
    leader = host_with(settled(rack), "leader")
    followers = [replica for host, replica in REPLICAS.items() if host != leader]
    for replica in followers:
        rack.ask("drain", replica)
    before = term(rack)
    with rack.dropping(both_ways([leader], [CLIENT])):
        with timed("a command and a task"):
            create(rack, "relayed")
            rack.ask(*RUN, "true")
        status = rack.wait_until("a current status", lambda status: len(status["regions"]) == 1)
        cause = part_on(status, leader, "controller")["cause"]
        check("followers relay, with no election", term(rack) <= before)
        check(f"status says that others hear the leader: {cause}", "heard it" in cause)
        for replica in followers:
            run(rack.command("c", "undrain", replica))
        await_leader_off(rack, leader)


def slow_disks(rack: Hosts) -> None:
    settled(rack)
    before, flag = term(rack), Path(os.environ["SLOW_FLUSH"])
    flag.touch()
    start = time.monotonic()
    for region in ("one", "two"):
        subprocess.run(
            rack.command(CLIENT, "region", "create", region, "--size", "1MiB"), check=False, capture_output=True
        )
    flag.unlink()
    check("commits wait for the disks", time.monotonic() - start > 2)
    rack.wait_until("both regions", lambda status: len(status["regions"]) == 2)
    check("slow disks cause no election", term(rack) == before)


def loss_and_reboots(rack: Hosts) -> None:
    """One replica's host is away while each of the others reboots, one of them with an empty disk."""
    settled(rack)
    with rack.without_power("e"):
        with timed("until the absent replica has lost its vote"):
            await_dropped(rack, "e")
        for host, wiped in (("a", False), ("b", True)):
            create(rack, f"before-{host}")
            reboot(rack, host, wiped)
            with timed(f"from the start of {host} to a majority"):
                status = rack.wait_until(f"{host} to rejoin", lambda it: bool(host_with(it, "standby")))
            check(
                f"nothing is lost in the reboot of {host}", f"before-{host}" in [it["name"] for it in status["regions"]]
            )
            rack.ask(*RUN, "true")
    settled(rack)
    with rack.without_power("a"):
        status = rack.wait_until("service without a", lambda it: host_with(it, "active") == "b")
        check("the replica that was away votes again", len(status["regions"]) == 2)
        create(rack, "last")


def status_in_partitions(rack: Hosts) -> None:
    def status_says(scene: str, *words: str) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            with timed(f"status {scene}"):
                answer = subprocess.run(rack.command(CLIENT, "status"), check=False, capture_output=True, text=True)
            said = answer.stdout.partition("PART ")[0] + answer.stderr
            if all(word in said for word in words) or time.monotonic() > deadline:
                return check(f"status names the fault:\n{said}", all(word in said for word in words))

    settled(rack)
    subprocess.Popen(rack.command("e", *RUN, "sleep", "600"))
    rack.wait_until("a task on e", lambda status: part_on(status, "e", "processor")["tasks"] > 0)
    with rack.dropping(both_ways(["e"], [CLIENT])):
        status_says("cut from a replica and a processor", "ctl2 on host e", "heard it", "did not answer this host")
    with rack.dropping(both_ways(["e"], rack.others("e"))):
        status_says("with a silent host", "ctl2 on host e: it answers neither this host nor any other replica")
    settled(rack)
    # The switches go on hearing each other, and so the load goes on.
    replicas = [part["pid"] for part in rack.await_health()["parts"] if part["kind"] == "controller"]
    for pid in replicas[:2]:
        os.kill(pid, signal.SIGSTOP)
    status_says("without a majority", "STALE", "ctl0 and ctl1", "not known")
    os.kill(replicas[2], signal.SIGSTOP)
    status_says("with no replica", "no answer from ctl0 or ctl1 or ctl2", "not known")
    for pid in replicas:
        os.kill(pid, signal.SIGCONT)


SCENES: dict[str, Callable[[Hosts], None]] = {
    "placement": placement,
    "silent-with-leader": silent_with_leader,
    "slow-leader": slow_leader,
    "cut-from-a-replica": leader_cut_from_a_replica,
    "cut-from-a-processor": leader_cut_from_a_processor,
    "slow-disks": slow_disks,
    "loss-and-reboots": loss_and_reboots,
    "status": status_in_partitions,
}


@contextlib.contextmanager
def checked_load(rack: Hosts) -> Iterator[None]:
    argv = rack.command(CLIENT, "bench", "pages", "--json", "--size=4MiB", "--seconds=900", "--rate=500")
    load = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert load.stderr
    check("the load starts", load.stderr.readline().startswith("measuring"))
    time.sleep(0.6)
    yield
    load.send_signal(signal.SIGINT)
    output, errors = load.communicate()
    check(f"the load had no error {errors.strip()}", load.returncode == 0)
    print(f"     its longest stall: {json.loads(output)['longest_stall_ms']:.0f} ms")


@contextlib.contextmanager
def with_slow_flush() -> Iterator[None]:
    with tempfile.TemporaryDirectory(prefix="fatewire-") as folder:
        run(["cc", "-shared", "-fPIC", "-o", f"{folder}/slow.so", str(SLOW_FLUSH)])
        os.environ.update(LD_PRELOAD=f"{folder}/slow.so", SLOW_FLUSH=f"{folder}/slow")
        yield
        del os.environ["LD_PRELOAD"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--only", default="", help=f"a pattern for the scenes to play, among: {', '.join(SCENES)}")
    parser.add_argument("--keep", type=Path, help="leave each scene's logs in a folder under this one")
    args = parser.parse_args()
    for name in filter(lambda name: re.search(args.only, name), SCENES):
        print(name, flush=True)
        if args.keep:
            args.keep.mkdir(exist_ok=True)
        disks = with_slow_flush() if name == "slow-disks" else contextlib.nullcontext()
        with disks, started(args.binary, HOSTS, CLIENT, args.keep and args.keep / name) as rack, checked_load(rack):
            SCENES[name](rack)


if __name__ == "__main__":
    main()
