"""SQLite on a mapped volume must never be given the write-ahead log of another volume.

Promise: "A journal that another volume has left there ... is refused" (docs/storage.md).

A reader of volume `a` is killed with its database open in WAL mode, so the rack goes on expecting a log at that path. Volume `b`, in
another rack, is then written at the same path, and its writer is killed too. Each volume is then read there.

In MODE=tenant `b` belongs to another tenant of the same rack. CONTROL=1 lets the reader close its database."""
# variants: MODE=tenant

import sqlite3

from harness import CONTROL, MODE, Rack, main, need, own_mounts

PROGRAM = """import os, sqlite3, sys
db = sqlite3.connect('db', isolation_level=None)
for statement in sys.argv[2:]:
    rows = db.execute(statement).fetchall()
print(rows, flush=True)
db.close() if sys.argv[1] == 'close' else os.kill(os.getpid(), 9)
"""
OWNERS = {"a": [], "b": ["--tenant", "other"] if MODE == "tenant" else ["--rack", 1]}
SELECT = "select owner from rows"


def test():
    with Rack("--racks", 1 if MODE == "tenant" else 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def sql(volume, end, *statements):
            program = "/usr/bin/python3", "-c", PROGRAM, end, *statements
            return rack.attempt(*OWNERS[volume], "run", "--local", "64MiB", "--map", f"{volume}:db", "--", *program, cwd=rack.root).stdout.strip()

        for name, owner in OWNERS.items():
            rack(*owner, "volume", "create", name, "--size", "16MiB")
            seed = sqlite3.connect(rack.path(name))
            seed.executescript(f"pragma journal_mode = wal; create table rows (owner); insert into rows values ('{name}1')")
            seed.close()
            rack(*owner, "run", "--local", "64MiB", "--map", f"{name}:db", "--", "dd", f"if={name}", "of=db", "bs=4096", "conv=notrunc,fsync", cwd=rack.root)
        need(sql("a", "close" if CONTROL else "die", SELECT) == "[('a1',)]", "a was not read")
        committed = sql("b", "die", "insert into rows values ('b2')", SELECT)
        a, b = sql("a", "close", SELECT), sql("b", "close", SELECT)
        return "b" in a or b != committed, f"b had committed {committed}, and now a has {a or 'a refusal'} and b has {b}"


own_mounts()
main(test)
