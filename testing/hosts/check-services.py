#!/usr/bin/env python3
"""Runs the example tenants and a Redis Cluster on three hosts, and checks every acknowledged key and commit after each step.

The steps are what an operator does or suffers: restarts, drains, lost hosts, and snapshots and backups that meet a fault.
It uses only what the manual describes. Each host is a network namespace. Needs root, iproute2, nftables, Redis and PostgreSQL.
"""

import argparse
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Json, Rack, send, wait_for
from harness.namespaces import Host, Hosts, inside, started

EXAMPLES = Path(__file__).resolve().parents[2] / "examples/tenants"
SHARE = "processors = 2, memory = 2, storage = 1"
HOSTS = {name: Host(f"switches = {int(name < 'c')}, {SHARE}", f"ctl{index}") for index, name in enumerate("abc")}
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
SUMS = """select coalesce((select sum(delta) from pgbench_history), 0) union select sum(abalance) from pgbench_accounts
    union select sum(tbalance) from pgbench_tellers union select sum(bbalance) from pgbench_branches"""
AT_ONCE = "--repl-diskless-sync-delay", "0"
KEYS, BATCH = 48_000, 100


def client(host: str, *argv: str, text: str = "") -> str | None:
    """Runs a client on a host, and returns its output if it succeeds."""
    line = inside(host, "timeout", "200", *argv)
    done = subprocess.run(line, input=text, cwd="/", capture_output=True, text=True, check=False)
    return None if done.returncode else done.stdout


def running(rack: Hosts) -> dict[str, Json]:
    return {it["name"]: it for it in rack.wait_until("a status", bool)["tasks"] if it["state"] == "running"}


def host_of(rack: Hosts, service: str) -> str:
    return str(running(rack)[service]["processor"].split("-")[0])


class Database:
    """The analytics tenant under pgbench, with a table of numbered commits beside pgbench's."""

    def __init__(self) -> None:
        self.numbers = itertools.count()
        self.acknowledged: list[int] = []
        assert self.anywhere("pgbench", "-i", "-s", "8", "-I", "dtGp") is not None
        assert self.sql("create table facts (n int)") is not None

    @staticmethod
    def anywhere(program: str, *argv: str, port: int = 7432) -> str | None:
        answers = (client(host, *AS_POSTGRES, program, "-h", "@warehouse", "-p", str(port), *argv) for host in HOSTS)
        return next((it for it in answers if it is not None), None)

    def sql(self, request: str, port: int = 7432) -> str | None:
        return self.anywhere("psql", "-XAtqc", request, port=port)

    def transfer(self) -> None:
        self.anywhere("pgbench", "-n", "-c", "4", "-T", "5")

    def commit(self) -> None:
        number, acknowledged = next(self.numbers), self.acknowledged
        if self.sql(f"insert into facts values ({number})") is not None:
            acknowledged.append(number)

    def faults(self, owed: list[int], port: int = 7432) -> list[str]:
        if not wait_for(lambda: self.sql("select 1", port), 200):
            return ["PostgreSQL does not answer"]
        lost = set(owed) - set(map(int, (self.sql("table facts", port) or "").split()))
        sums = (self.sql(SUMS, port) or "").split()
        return [f"commits {sorted(lost)} are lost"] * bool(lost) + [f"the sums are {sums}"] * (len(sums) != 1)


class Cache:
    """A Redis Cluster without files, with a master and another's replica on each host. Keys are overwritten in batches."""

    def __init__(self, rack: Hosts) -> None:
        self.sent, self.acknowledged = [0] * (KEYS // BATCH), [0] * (KEYS // BATCH)
        servers = [(host, port) for port in ("6001", "6002") for host in HOSTS]
        for host, port in servers:
            (folder := rack.folder / f"redis-{host}{port}").mkdir()
            options = "--port", port, "--dir", str(folder), "--save", "", "--protected-mode", "no", "--cluster-enabled", "yes"
            place = "--name", folder.name, "--on", f"{host}-r0-proc1", "--local", "12MiB"
            rack.seen_from(host).must("run", "--detach", *place, "--", "redis-server", *options, *AT_ONCE)
            assert wait_for(lambda host=host, port=port: client(host, "redis-cli", "-p", port, "ping"))  # type: ignore[misc]
        members = [f"{rack.address[host]}:{port}" for host, port in servers]
        assert client("a", "redis-cli", "--cluster", "create", *members, "--cluster-replicas", "1", "--cluster-yes")
        with ThreadPoolExecutor(4) as threads:
            assert all(threads.map(lambda batch: wait_for(lambda: self.write(batch)), range(len(self.sent))))

    @staticmethod
    def ask(commands: list[str]) -> list[str]:
        lines = (client("a", "redis-cli", "-c", "-p", "6001", text="\n".join(commands)) or "").splitlines()
        return [it for it in lines if not it.startswith("-> Redirected")]

    @staticmethod
    def values(batch: int, version: int) -> list[str]:
        return [random.Random(f"{batch} {key} {version}").randbytes(1400).hex() for key in range(BATCH)]

    def write(self, batch: int) -> bool:
        self.sent[batch] += 1
        pairs = [f"{{{batch}}}{key} {value}" for key, value in enumerate(self.values(batch, self.sent[batch]))]
        if is_done := self.ask([" ".join(["mset", *pairs])]) == ["OK"]:
            self.acknowledged[batch] = self.sent[batch]
        return is_done

    def overwrite(self) -> None:
        self.write(random.randrange(random.choice([8, len(self.sent)])))

    def faults(self) -> list[str]:
        def is_right(batch: int) -> bool:
            least = self.acknowledged[batch]
            found = self.ask([" ".join(["mget", *(f"{{{batch}}}{key}" for key in range(BATCH))])])
            return any(found == self.values(batch, version) for version in range(least, self.sent[batch] + 1))

        with ThreadPoolExecutor(4) as threads:
            wrong = list(threads.map(is_right, range(len(self.sent)))).count(False)
        return [f"{wrong} batches of keys are wrong"] * bool(wrong)


class Operator:
    """Each public method is a step, and returns what was wrong with its own result."""

    def __init__(self, rack: Hosts, draw: random.Random) -> None:
        self.rack, self.draw = rack, draw
        self.files = Path(shutil.copytree(EXAMPLES, rack.folder / "tenants"))
        analytics = self.files / "analytics.toml"
        analytics.write_text(analytics.read_text().replace('local = "64MiB"', 'local = "40MiB"'))
        rack.folder.chmod(0o755)
        rack.ask("fate", "apply", str(self.files / "fate.toml"))
        for tenant, file in ("cache", "cache"), ("build", "build-farm"), ("analytics", "analytics"):
            rack.ask("tenant", "user", tenant, "root")
            rack.ask("apply", str(self.files / f"{file}.toml"))
        self.database = Database()

    def _beside_a_death(self, command: list[str], seconds: float) -> None:
        parts = self.rack.await_health()["parts"]
        kind = self.draw.choice(["active", "leader", "storage", "memory"])
        victim = self.draw.choice([it for it in parts if kind in (it["role"], it["kind"])])
        timer = threading.Timer(self.draw.uniform(0, seconds), send, (victim["pid"], signal.SIGKILL))
        timer.start()
        self.rack.ask(*command)
        timer.join()
        self.rack.seen_from(victim["host"]).must("start", victim["name"])

    def _check_copy(self, volume: str, owed: list[int]) -> list[str]:
        server = [str(max(Path("/usr/lib/postgresql").glob("*/bin/postgres"))), "-D", f"{self.files}/copy/db"]
        task = "--tenant", "analytics", "--name", "trial", "--local", "512MiB", "--volume", f"{volume}:{self.files}/copy"
        unlock = "sh", "-c", f'rm {self.files}/copy/db/postmaster.pid; exec "$@"', "sh"
        self.rack.ask("run", "--detach", *task, "--", *unlock, *AS_POSTGRES, *server, "-p", "7433", "-k", "@warehouse")
        faults = self.database.faults(owed, 7433)
        self.rack.ask("stop", "--tenant", "analytics", "trial")
        self.rack.ask("volume", "delete", "--tenant", "analytics", volume)
        return faults

    def restart(self) -> list[str]:
        before = {it["id"] for it in running(self.rack).values()}
        for host in self.draw.sample(list(HOSTS), len(HOSTS)):
            self.rack.seen_from(host).must("restart", "--all")
        return ["tasks were ended"] * (before != {it["id"] for it in running(self.rack).values()})

    def snapshot(self) -> list[str]:
        owed = list(self.database.acknowledged)
        self._beside_a_death(["volume", "snapshot", "--tenant", "analytics", "tables@busy"], 0.2)
        self.rack.ask("volume", "clone", "--tenant", "analytics", "tables@busy", "clone")
        self.rack.ask("volume", "delete", "--tenant", "analytics", "tables@busy")
        return self._check_copy("clone", owed)

    def backup(self) -> list[str]:
        """Goes back to a backup, so that later commits are no longer owed."""
        owed, saved = list(self.database.acknowledged), str(self.rack.folder / "saved")
        self._beside_a_death(["backup", saved], 1)
        for service in "warehouse", "shard0", "shard1":
            self.rack.ask("stop", service)
        self.database.acknowledged = owed
        self.rack.ask("restore", saved)
        return []

    def drain(self) -> list[str]:
        self.rack.ask("drain", host := host_of(self.rack, "warehouse"))
        stayed = [it for it in ("shard0", "shard1", "worker", "warehouse") if host_of(self.rack, it) == host]
        self.rack.ask("undrain", host)
        return [f"{stayed} stayed on {host}"] * bool(stayed)

    def lose_host(self) -> list[str]:
        host = host_of(self.rack, "warehouse")
        with self.rack.without_power(host, disk_too=self.draw.random() < 0.5):
            began = time.monotonic()
            is_back = wait_for(lambda: self.database.sql("select 1"), 200)
            print(f"     PostgreSQL was away for {time.monotonic() - began:.1f} s")
            return self.database.faults(list(self.database.acknowledged)) if is_back else ["it did not come back"]


def play(rack: Hosts, draw: random.Random, rounds: int) -> bool:
    operator, cache, is_over = Operator(rack, draw), Cache(rack), threading.Event()
    database, has_cache, is_right = operator.database, True, True

    def repeat(action: Callable[[], None]) -> None:
        while not is_over.wait(0.02):
            action()

    for name, task in running(rack).items():
        if task["remote_bytes"]:
            print(f"     {name} is {task['local_bytes'] / (task['local_bytes'] + task['remote_bytes']):.0%} local")
    gentle = [operator.restart, operator.snapshot, operator.backup, operator.drain] * rounds
    with ThreadPoolExecutor() as threads:
        loads = threads.map(repeat, [database.transfer, database.commit, cache.overwrite])
        try:
            for step in draw.sample(gentle, len(gentle)) + [operator.lose_host] * 2 * rounds:
                began = time.monotonic()
                faults = step()
                rack.await_health()
                # Redis acknowledges a write before its replica has it, so it promises nothing for a lost host.
                has_cache &= step != operator.lose_host
                faults += database.faults(list(database.acknowledged)) + (cache.faults() if has_cache else [])
                record = f"{len(database.acknowledged)} commits, {sum(cache.acknowledged) * BATCH} keys written"
                verdict = "FAIL" if faults else "ok  "
                print(f"{verdict} {step.__name__} ({time.monotonic() - began:.0f} s): {record}", *faults, sep="; ", flush=True)
                is_right &= not faults
        finally:
            is_over.set()
        list(loads)
    return is_right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="fatewire")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often to take each step")
    parser.add_argument("--keep", type=Path, help="use this folder, and leave the hosts' logs in it")
    args = parser.parse_args()
    os.umask(0o022)
    Rack.timeout = 400
    with started(args.binary, HOSTS, "a", args.keep) as rack:
        return 0 if play(rack, random.Random(args.seed), args.rounds) else 1


if __name__ == "__main__":
    sys.exit(main())
