#!/usr/bin/env python3
"""Checks that a loaded Redis, and PostgreSQL on a mounted volume, come back by themselves when a processor blade fails.

Run it as root. It starts a scratch rack, and kills, declares dead and pauses the processor blade of each service while
clients use it. It prints a verdict for each check, and exits with 1 if any failed.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Rack

MIB = 1 << 20
PATIENCE = 100
VALUE_BYTES = 1000
CLASSES = """
[class.cache]
restart = true

[class.database]
restart = true
fails_on = "error"
"""
BALANCES = """select (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
                     (select sum(bbalance) from pgbench_branches), (select sum(delta) from pgbench_history)"""
# This SQL corrupts an index on purpose, by inserting a row while the index is disabled.
BREAK_INDEX = """update pg_index set indisready = false, indisvalid = false where indrelid = 'pgbench_tellers'::regclass;
                 commit; insert into pgbench_tellers values (-1, 1, 1); commit;
                 update pg_index set indisready = true, indisvalid = true where indrelid = 'pgbench_tellers'::regclass"""


@dataclass(frozen=True)
class Size:
    """How much each service holds, in MiB, and which task's processor blade fails in which way."""

    redis: int
    redis_local: int
    shared_buffers: int
    postgres_local: int
    pgbench_scale: int
    transactions: int
    postgres_faults: tuple[tuple[str, str], ...]


FAULTS = ("killed", "declared dead", "paused")
FULL = Size(4096, 1024, 512, 192, 25, 5000, tuple((task, fault) for task in ("db", "mount") for fault in FAULTS))
SMALL = Size(32, 24, 32, 32, 1, 20, (("db", "killed"), ("mount", "declared dead"), ("db", "paused")))


def call(*command: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False)


def must(*command: str | Path) -> str:
    done = call(*command)
    if done.returncode != 0:
        sys.exit(f"{' '.join(map(str, command))} failed: {done.stdout}{done.stderr}")
    return done.stdout.strip()


def wait_for(what: str, look: Callable[[], object]) -> Any:
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        if time.monotonic() > deadline:
            sys.exit(f"FAILED  waited {PATIENCE} s for {what}")
        time.sleep(0.05)
    return found


class ServiceRack(Rack):
    """A rack with services on it, and a count of the checks that have failed."""

    timeout = None  # Stopping a large service may take as long as its class allows.

    def __init__(self, binary: Path, folder: Path) -> None:
        super().__init__(binary, folder / "rack")
        self.folder = folder
        self.failures = 0

    def verdict(self, passed: bool, text: str) -> None:
        self.failures += not passed
        print(f"{'ok    ' if passed else 'FAILED'}  {text}", flush=True)

    def find(self, table: str, name: str) -> dict[str, Any]:
        rows: list[dict[str, Any]] = self.status()[table]
        return next(row for row in rows if row["name"] == name)

    @contextlib.contextmanager
    def failed(self, task: str, fault: str) -> Iterator[None]:
        """Fails a task's processor blade. A killed or paused one is brought back only after the block."""
        part = self.find("parts", self.find("tasks", task)["processor"])
        if fault == "declared dead":
            self.must("declare-dead", part["name"])
        else:
            os.kill(part["pid"], signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
        try:
            yield
        finally:
            if fault == "paused":
                os.kill(part["pid"], signal.SIGCONT)
        if fault == "killed":
            self.must("start", part["name"])
        wait_for(f"{part['name']} to join again", lambda: self.find("parts", part["name"])["epoch"] > part["epoch"])
        wait_for("a healthy rack", lambda: self.must("status").startswith("rack 0: healthy"))

    def comes_back(self, service: str, task: str, fault: str, instance: Callable[[], str]) -> None:
        """Fails a processor blade, and waits until `instance` gets an answer from a new server."""
        before, began = wait_for(f"{service} to answer", instance), time.monotonic()
        with self.failed(task, fault):
            wait_for(f"{service} to come back", lambda: instance() not in ("", before))
            took = time.monotonic() - began
        self.verdict(True, f"{service} answered again {took:.1f} s after the processor blade of {task} was {fault}")


@contextlib.contextmanager
def client(*command: str | Path) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def check_redis(rack: ServiceRack, size: Size) -> None:
    # The bound socket reserves the port. It never listens, and Redis too sets SO_REUSEADDR, so Redis can use the port.
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        port, keys = str(reserved.getsockname()[1]), size.redis * MIB // VALUE_BYTES
        cli = ("redis-cli", "-p", port)

        def instance() -> str:
            return "".join(re.findall(r"run_id:(\w+)", call("timeout", "20", *cli, "info", "server").stdout))

        server = ("redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--enable-debug-command", "yes")
        rack.must(
            "run", "--detach", "--fate", "cache", "--name", "redis", "--local", f"{size.redis_local}MiB", "--", *server
        )
        for fault in FAULTS:
            wait_for("Redis to start", instance)
            must(*cli, "debug", "populate", str(keys), "key", str(VALUE_BYTES))
            right = all(must(*cli, "get", f"key:{n}").strip("\0") == f"value:{n}" for n in range(0, keys, keys // 20))
            remote = wait_for("Redis to be paged", lambda: rack.find("tasks", "redis")["remote_bytes"] // MIB)
            rack.verdict(right, f"Redis holds {size.redis} MiB of right values, {remote} MiB remote")
            with client(
                "redis-benchmark", "-p", port, "-q", "-l", "-c", "4", "-r", str(keys), "get", "key:__rand_int__"
            ):
                rack.comes_back("Redis", "redis", fault, instance)
        rack.verdict("Address already in use" not in rack.must("logs", "redis"), "no Redis found its port taken")
        rack.must("stop", "redis")


def check_postgres(rack: ServiceRack, size: Size) -> None:
    tools = max(Path("/usr/lib/postgresql").glob("*/bin/postgres"), key=lambda path: float(path.parts[-3])).parent
    data, sockets = rack.folder / "mnt/data", rack.folder / "sockets"
    as_postgres = ("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups")
    login = ("--host", sockets, "--username", "postgres")
    psql = (tools / "psql", *login, "-XAtc")
    amcheck = (tools / "pg_amcheck", *login, "--install-missing", "--heapallindexed", "--parent-check", "postgres")

    def instance() -> str:
        return call("timeout", "20", *psql, "select pg_postmaster_start_time()").stdout

    def committed() -> int:
        return int(must(*psql, "select count(*) from pgbench_history"))

    def await_commits(goal: int) -> None:
        wait_for("pgbench's transactions", lambda: committed() >= goal)

    def usage_if_paged() -> dict[str, Any] | None:
        task = rack.find("tasks", "db")
        return task if task["remote_bytes"] > 0 and task["local"]["shared_bytes"] < 4 * MIB else None

    def balances_agree() -> bool:
        return len(set(must(*psql, BALANCES).split("|"))) == 1

    rack.must("volume", "create", "data", "--size", "4GiB")
    rack.must("volume", "mount", "data", data.parent, "--name", "mount", "--fate", "database")
    must("install", "-d", "-o", "postgres", data, sockets)
    must(*as_postgres, tools / "initdb", "--data-checksums", "--no-sync", "--no-locale", data)
    must("sync", "--file-system", data)
    settings = ("-c", f"shared_buffers={size.shared_buffers}MB", "-c", "listen_addresses=", "-k", sockets)
    server = (*as_postgres, tools / "postgres", "-D", data, *settings)
    rack.must("run", "--detach", "--fate", "database", "--name", "db", "--local", f"{size.postgres_local}MiB", "--", *server)
    wait_for("PostgreSQL to start", instance)
    must(tools / "pgbench", *login, "--initialize", "--quiet", "--scale", str(size.pgbench_scale), "postgres")
    must(*psql, "create extension pg_prewarm")

    for task, fault in size.postgres_faults:
        must(*psql, "select pg_prewarm('pgbench_accounts')")
        before = committed()
        with client(tools / "pgbench", *login, "--no-vacuum", "--client=4", "--time=3600", "postgres") as load:
            await_commits(before + size.transactions)
            usage = wait_for("shared_buffers to be paged", usage_if_paged)
            rack.comes_back("PostgreSQL", task, fault, instance)
            acknowledged = int(re.findall(r"actually processed: (\d+)", load.communicate(timeout=PATIENCE)[0])[0])
        local, remote, found = usage["local_bytes"] // MIB, usage["remote_bytes"] // MIB, committed() - before
        print(f"          it had {size.shared_buffers} MiB of shared_buffers, {local} MiB local and {remote} remote")
        rack.verdict(found >= acknowledged > 0, f"  it has {found} new transactions; {acknowledged} were acknowledged")
        rack.verdict(balances_agree(), "  pgbench's balances agree")
        rack.verdict(call(*amcheck).returncode == 0, "  pg_amcheck is clean")

    must(*psql, BREAK_INDEX)
    rack.verdict(
        not balances_agree() and call(*amcheck).returncode == 2, "both checks see damage that is done on purpose"
    )
    rack.must("stop", "db")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fatewire", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/fatewire")
    parser.add_argument("--small", action="store_true", help="use tens of MiB in place of 4 GiB, and fewer faults")
    parser.add_argument("--only", choices=["redis", "postgres"])
    args = parser.parse_args()
    rack = ServiceRack(args.fatewire.resolve(), Path(tempfile.mkdtemp(prefix="fatewire-comebacks-")))
    rack.folder.chmod(0o755)
    os.chdir(rack.folder)
    Path("fate.toml").write_text(CLASSES)
    rack.must("up", "--detach")
    finished = False
    try:
        rack.must("fate", "apply", "fate.toml")
        for name, check in [("redis", check_redis), ("postgres", check_postgres)]:
            if args.only in (None, name):
                check(rack, SMALL if args.small else FULL)
        finished = rack.failures == 0
    finally:
        if not finished:
            for report in [("events",), ("status",), ("logs", "redis"), ("logs", "db"), ("logs", "mount")]:
                print(rack.call(*report).stdout[-3000:], file=sys.stderr)
            print(f"the rack's logs stay in {rack.folder}", file=sys.stderr)
        rack.call("down")
        call("umount", "--lazy", rack.folder / "mnt")
    if not finished:
        sys.exit(1)
    shutil.rmtree(rack.folder)


if __name__ == "__main__":
    main()
