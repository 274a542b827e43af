#!/usr/bin/env python3
"""The three tenants come up from their files on three hosts. Hosts are drained under load until every service has
moved, and each acknowledged key, commit and job is still there. Clients find the services through `status`."""

import itertools
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[3]
from harness import FATEWIRE, eventually, expect, main
from harness.namespaces import Host, inside, started

SHARE = "processors = 1, memory = 1, storage = 1"
HOSTS = {name: Host(f"switches = {int(name < 'c')}, {SHARE}", f"ctl{index}") for index, name in enumerate("abc")}
USERS = {"cache": "nobody", "build": "root", "analytics": "postgres"}
PSQL = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "psql", "-h", "@warehouse", "-XAtq", "-p"]


def scene(rack):
    folder = Path(shutil.copytree(SOURCE / "examples/tenants", rack.folder / "tenants"))
    rack.folder.chmod(0o755)
    rack.ask("fate", "apply", folder / "fate.toml")
    for tenant, file in zip(USERS, ("cache", "build-farm", "analytics")):
        rack.ask("tenant", "user", tenant, USERS[tenant])
        rack.ask("apply", folder / f"{file}.toml")
        rack.ask("tenant", "user", tenant)

    def services():
        tasks = rack.wait_until("a status", bool)["tasks"]
        return {it["name"]: it for it in tasks if it["state"] == "running" and it["restarts"]}

    def ask(name, request):
        address, _, port = (services().get(name, {}).get("address") or ":").partition(":")
        for host in (host for host in HOSTS if rack.address[host] == address):
            client = [*PSQL, port, "-c", request] if name == "warehouse" else ["redis-cli", "-e", "-p", port, *request.split()]
            done = subprocess.run(inside(host, *client), cwd="/", capture_output=True, text=True, check=False)
            return None if done.returncode else done.stdout.split()
        return None

    def load(name):
        for number in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
            if ask(name, f"insert into facts values ({number})" if name == "warehouse" else f"set {number} x") is not None:
                acknowledged[name].add(str(number))

    def await_load():
        before = {name: len(keys) for name, keys in acknowledged.items()}
        eventually("each client goes on", lambda: all(len(acknowledged[it]) > before[it] + 5 for it in before))

    before = {name: it["id"] for name, it in services().items()}
    refusal = rack.seen_from("a").call("drain", "a-r0-proc0")
    expect(f"a drain with nowhere to go ({refusal.stderr})", "tenant user" in refusal.stderr, True)
    expect("the tasks after that", {name: it["id"] for name, it in services().items()}, before)
    for tenant, user in USERS.items():
        rack.ask("tenant", "user", tenant, user)

    expect("a new table", ask("warehouse", "create table facts (n int)"), [])
    acknowledged, ended = {name: set() for name in ("shard0", "shard1", "warehouse")}, threading.Event()
    with ThreadPoolExecutor(3) as pool:
        try:
            loads = pool.map(load, acknowledged)
            for host in "ab":
                await_load()
                (folder / "new").write_text(f"int main(void) {{ return '{host}'; }}")
                (folder / "new").rename(folder / f"jobs/{host}.c")
                rack.ask("drain", host)
                hosts = {name: it["processor"].split("-")[0] != host for name, it in services().items()}
                expect(f"the services that have left {host}", hosts, dict.fromkeys(before, True))
                held = [it["name"] for it in rack.await_health()["parts"] if it["host"] == host and it["groups"]]
                expect("its blades that hold something", held, [])
                rack.ask("undrain", host)
            await_load()
        finally:
            ended.set()
        list(loads)
    for name, keys in acknowledged.items():
        expect(f"what {name} has lost", keys - set(ask(name, "table facts" if name == "warehouse" else "keys *")), set())
    for host in "ab":
        eventually("a job is built", (folder / "jobs" / host).exists)
        expect("its status", subprocess.call([folder / "jobs" / host]), ord(host))


def test():
    os.umask(0o022)
    with started(shutil.which(FATEWIRE), HOSTS, "a", None) as rack:
        scene(rack)
    return False, "nothing was lost"


main(test)
