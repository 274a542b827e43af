"""A volume that is taken back to a snapshot must not get a later write-ahead log, whatever has happened to its rack long before.

Promise: "A journal that another volume has left there, or an earlier one of that name, is refused" (docs/storage.md).

The rack's log goes back and the loss is accepted, before any database exists. A writer is later killed, its volume is taken back as
docs/snapshots.md says, and another database is used at another path. CONTROL=1 leaves the log alone."""

import shutil
import sqlite3

from harness import CONTROL, Rack, main, need, own_mounts, sh

WRITER = """import os, sqlite3
db = sqlite3.connect('db', isolation_level=None)
db.execute("insert into rows values ('later')")
print('committed', flush=True)
os.kill(os.getpid(), 9)
"""
REPLICAS = "ctl0", "ctl1", "ctl2"


def lose_a_command(rack):
    rack("down")
    sh("cp", "--archive", *map(rack.folder, REPLICAS), rack.root)
    rack.up_again(), rack("volume", "create", "forgotten", "--size", "8MiB"), rack.export("forgotten"), rack("down")
    for name in REPLICAS:
        shutil.rmtree(rack.folder(name))
        (rack.root / name).rename(rack.folder(name))
    need(rack.up_and_accept(), "the rack was not sealed")


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def run(volume, *command):
            (folder := rack.root / volume).mkdir(exist_ok=True)
            return rack.attempt("run", "--local", "64MiB", "--map", f"{volume}:db", "--", *command, cwd=folder)

        if not CONTROL:
            lose_a_command(rack)
        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript("pragma journal_mode = wal; create table rows (name); insert into rows values ('monday')"), seed.close()
        for name in "bank", "other":
            rack("volume", "create", name, "--size", "16MiB")
            need(run(name, "dd", "if=../seed", "of=db", "bs=4096", "conv=notrunc,fsync").returncode == 0, "no database")
        rack("volume", "snapshot", "bank@monday")
        need("committed" in run("bank", "/usr/bin/python3", "-c", WRITER).stdout, "the writer did not commit")
        rack("volume", "delete", "bank"), rack("volume", "clone", "bank@monday", "bank")
        need(run("other", "sqlite3", "db", "select name from rows").stdout == "monday\n", "the other database was not read")
        found = run("bank", "sqlite3", "db", "select name from rows").stdout.split()
        return found not in ([], ["monday"]), f"the snapshot has ['monday'], and its clone gave {found or 'a refusal'}"


own_mounts()
main(test)
