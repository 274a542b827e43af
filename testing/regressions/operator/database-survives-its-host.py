#!/usr/bin/python3
# alone: the database must answer again within 5 s, and first syncs each of its files to the disk that all lanes share
"""PostgreSQL runs on a declared volume, with a quarter of its memory local, and commits rows. Its host dies.

It must answer on another host within 5 s, with every row whose commit a client had heard of. CONTROL=1 kills nothing."""

import glob
import os
import subprocess
import threading
import time

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, wait
from regressions.operator.machines import three_machines

a, b, c = three_machines()
a("tenant", "user", "default", "root")
TOOLS = max(glob.glob("/usr/lib/postgresql/*/bin"))
POSTGRES = "setpriv --reuid=postgres --regid=postgres --clear-groups"
volume = "--volume", f"data:{ROOT}/db"


def client(address, *more):
    environment = {**os.environ, "PGCONNECT_TIMEOUT": "2"}
    argv = [f"{TOOLS}/psql", "-h", address, "-U", "postgres", "-XAtq", "-v", "ON_ERROR_STOP=1", *more]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    return subprocess.Popen(argv, env=environment, text=True, **pipes)


def ask(address, statement):
    return client(address, "-c", statement).communicate()[0].split()


a("volume", "create", "data", "--size", "1GiB")
setup = f"""install -d -o postgres db/pg; {POSTGRES} {TOOLS}/initdb --no-locale --no-sync db/pg
echo 'host all all 192.0.2.0/24 trust' >> db/pg/pg_hba.conf"""
a("run", "--local", "256MiB", *volume, "--", "sh", "-ec", setup)
server = f"exec {POSTGRES} {TOOLS}/postgres -D db/pg -B 128MB -h '*' -k ''"
service = "--detach", "--name", "db", "--fate", "database", "--on", "a-r0-proc0"
a("run", *service, "--local", "32MiB", *volume, "--", "sh", "-c", server)
need(wait(lambda: ask("192.0.2.1", "select 1")), "the database did not start")
ask("192.0.2.1", "create table rows (id int primary key, body text)")
# This table fills the buffers, so that most of them are remote.
ask("192.0.2.1", "create table bulk (id int, body text); insert into bulk select n, repeat(md5(n::text), 30) from generate_series(1, 110000) n")
ask("192.0.2.1", "checkpoint")
need(wait(lambda: (it := a.running("db"))["remote_bytes"] > 2 * it["local_bytes"]), "too little is remote")

writer, committed = client("192.0.2.1"), []
on_exit(writer.kill)


def write():
    while True:
        row = len(committed)
        print(f"insert into rows values ({row}, repeat('x', 500)); select {row};", file=writer.stdin, flush=True)
        if not writer.stdout.readline():
            return
        committed.append(str(row))


threading.Thread(target=write, daemon=True).start()
need(wait(lambda: len(committed) > 300), "no rows were committed")
began = time.monotonic()
if not CONTROL:
    a.die()
survivors = ["192.0.2.1"] if CONTROL else ["192.0.2.2", "192.0.2.3"]
address = wait(lambda: next((it for it in survivors if ask(it, "select 1")), None), 60, 0.05)
seconds, promised = time.monotonic() - began, set(committed)
if not address:
    verdict(True, f"the database did not come back: {b('status')} {b('logs', 'db')}")
lost = promised - set(ask(address, "select id from rows"))
bulk = ask(address, "select count(*) from bulk where body = repeat(md5(id::text), 30)")
text = f"it answered after {seconds:.1f} s on {address}; {len(lost)} of {len(promised)} commits are lost; bulk has {bulk}"
verdict(seconds > 5 or lost or bulk != ["110000"], text)
