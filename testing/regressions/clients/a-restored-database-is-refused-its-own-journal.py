"""A backup that is taken during a transaction on a mapped SQLite database must restore to a database that opens.

Promise: "A backup has all of a tenant's volumes in a rack as of one moment" (docs/backups.md).

The database's folder is a `--volume`, so the backup has its journal too. With `synchronous = off` that journal has a valid header from
the transaction's first change on. CONTROL=1 uses `synchronous = full`, which writes the header only at the commit."""

import sqlite3
import subprocess

from harness import CONTROL, PIPED, Rack, main, need, own_mounts

WRITER = f"""import sqlite3
db = sqlite3.connect('data/db', isolation_level=None)
db.executescript("pragma synchronous = {'full' if CONTROL else 'off'}; insert into rows values (1); begin; insert into rows values (2)")
print('begun', flush=True)
input()
db.execute('commit')
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        job = "run", "--local", "64MiB", "--volume", f"folder:{rack.root}/data", "--map", f"db:{rack.root}/data/db", "--"
        rack("volume", "create", "db", "--size", "16MiB"), rack("volume", "create", "folder", "--size", "32MiB")
        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript("create table rows (number)"), seed.close()
        rack(*job, "dd", "if=seed", "of=data/db", "bs=4096", "conv=notrunc,fsync", cwd=rack.root)

        pipes = PIPED | {"stdin": subprocess.PIPE}
        writer = rack.launch(*rack.argv(*job, "/usr/bin/python3", "-c", WRITER), cwd=rack.root, **pipes)
        need(writer.stdout.readline() == "begun\n", "the transaction did not begin")
        rack("backup", rack.path("backup"))
        writer.communicate("\n", timeout=60)
        rack("restore", rack.path("backup"))
        found = rack.attempt(*job, "sqlite3", "data/db", "select number from rows", cwd=rack.root)
        return found.stdout.split() != ["1"], f"the restored database gave {found.stdout.split()} {' '.join(found.stderr.split())}"


own_mounts()
main(test)
