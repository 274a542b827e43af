#!/usr/bin/python3
"""A Redis and its replica run under Podman on two hosts, each with at most a quarter local. The third host's memory blade dies while
keys are written. Both must have every key right. Of two unmirrored containers, only the one that used that blade may die.

CONTROL=1 kills nothing."""

import contextlib
import hashlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, PagingRack, eventually, expect, verdict
from regressions.containers.area import FILL, REDIS, Podman, Yard
from regressions.operator.area import ROOT
from regressions.operator.machines import three_machines

BATCHES = 10


class Site(PagingRack):
    """One host's view of the rack."""

    def __init__(self, machine):
        self.root, self.wrapper = ROOT / f"{ROOT.name}-{machine.link}", machine.prefix
        self.env, self.fw = {"FATEWIRE_DIR": machine.dir}, machine.fw
        self.root.mkdir()
        machine.sh("mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm")


def ask(host, *words):
    command = ["redis-cli", "-h", f"192.0.2.{host}", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=120).stdout.strip()


def wrong_batches(host):
    def is_right(batch):
        values = [hashlib.sha1(f"{batch}{key}".encode()).hexdigest() * 50 for key in range(1, 2001)]
        return ask(host, "mget", *(f"{batch}:{key}" for key in range(1, 2001))).split() == values

    return [batch for batch in range(BATCHES) if not is_right(batch)]


def scene(machines, afterwards):
    a, b, _ = machines
    first, second = [Podman(Yard(Site(machine)), afterwards) for machine in (a, b)]

    def start(manager, name, *command, **notes):
        status, said = manager.run(name, ["--detach", *manager.yard.options(**notes)], command)
        expect(f"starting {name} said {said!r}, and gave", status, 0)
        return manager.id(name)

    server = *REDIS, "--protected-mode", "no", "--dir", "/dev/shm"
    paged = {"local": "8MiB", "memory_on": "c-r0-mem0"}
    copies = [
        start(first, "master", *server, **paged),
        start(second, "replica", *server, "--replicaof", "192.0.2.1", "6379", **paged),
    ]
    bare = "sh", "-c", "held=$(seq 1000000); sleep 600; :"
    doomed = start(first, "doomed", *bare, local="4MiB", fate="unmirrored", memory_on="c-r0-mem0")
    spared = start(first, "spared", *bare, local="4MiB", fate="unmirrored", memory_on="b-r0-mem0")
    eventually("the replica follows", lambda: "master_link_status:up" in ask(2, "info", "replication"))
    for batch in range(BATCHES - 2):
        ask(1, "eval", FILL, 0, batch)
    for name, mib in zip([*copies, doomed, spared], [20, 20, 1, 1], strict=True):
        eventually(f"{name} is paged", lambda name=name, mib=mib: first.yard.task(name)["remote_bytes"] > mib << 20)

    with ThreadPoolExecutor(1) as writer:
        writes = writer.map(lambda batch: ask(1, "eval", FILL, 0, batch), range(BATCHES - 2, BATCHES))
        CONTROL or machines[2].sh(f"kill -9 $(cat {machines[2].dir}/locks/c-r0-mem0)")
        expect("the writes' errors", set(writes), {""})
    if not CONTROL:
        eventually("the unmirrored container runs", lambda: first.is_running("doomed"), False)
        first.yard.await_end(doomed, "failed")
    eventually("the replica's keys", lambda: ask(2, "dbsize"), str(2000 * BATCHES))
    expect("the wrong batches", [wrong_batches(host) for host in (1, 2)], [[], []])
    expect("the others' states", {first.yard.task(name)["state"] for name in [*copies, spared]}, {"running"})
    expect("the other unmirrored container runs", first.is_running("spared"), True)


with contextlib.ExitStack() as afterwards:
    scene(list(three_machines()), afterwards)
verdict(False, "every key is right, and only the blade's domain died")
