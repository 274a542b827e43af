"""A snapshot of a mapped SQLite database must have all its commits, or be refused.

Promise: snapshots and backups wait for a journal's end (docs/storage.md).

A writer of volume `old` is killed, so its last commit is only in the write-ahead log. Its folder is renamed, as in a new release, and
volume `new` is written in a fresh folder of the same name. `old` is then cloned. CONTROL=1 gives the fresh folder another name."""

import sqlite3

from harness import CONTROL, Rack, main, need, own_mounts

WRITER = """import os, sqlite3
db = sqlite3.connect('db', isolation_level=None)
db.execute("insert into rows values ('second')")
print('committed', flush=True)
os.kill(os.getpid(), 9)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def run(volume, folder, *command):
            (rack.root / folder).mkdir(exist_ok=True)
            return rack.attempt("run", "--local", "64MiB", "--map", f"{volume}:db", "--", *command, cwd=rack.root / folder)

        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript("pragma journal_mode = wal; create table rows (name); insert into rows values ('first')"), seed.close()
        for name in "old", "new":
            rack("volume", "create", name, "--size", "16MiB")
            need(run(name, "app", "dd", "if=../seed", "of=db", "bs=4096", "conv=notrunc,fsync").returncode == 0, "no database")
        need("committed" in run("old", "app", "/usr/bin/python3", "-c", WRITER).stdout, "the writer did not commit")
        (rack.root / "app").rename(rack.root / "app.old")
        need(run("new", "other" if CONTROL else "app", "sqlite3", "db", "delete from rows").returncode == 0, "no write to new")
        if rack.attempt("volume", "clone", "old", "copy").returncode:
            return False, "the clone was refused"
        found = run("copy", "trial", "sqlite3", "db", "select name from rows").stdout.split()
        return found != ["first", "second"], f"['first', 'second'] were committed, and the clone has {found}"


own_mounts()
main(test)
