"""A service with a mapped SQLite database is stopped, which leaves its write-ahead log beside PATH. Its volume is taken back to a
snapshot as docs/snapshots.md says. The next reader must not get that log's pages.

CONTROL=1 maps the new volume in another folder."""

import sqlite3
import sys

from harness import CONTROL, PIPED, Rack, main, need, own_mounts

FILL = """
pragma journal_mode = wal;
create table accounts (id integer primary key, money, padding);
with recursive ids(id) as (select 1 union all select id + 1 from ids where id < 100)
insert into accounts select id, 0, zeroblob(3000) from ids;
"""
SERVER = """
import sqlite3, time
db = sqlite3.connect("a/db", isolation_level=None)
pay = "begin; update accounts set money = money - 5 where id = {}; update accounts set money = money + 5 where id = {}; commit;"
db.executescript(pay.format(1, 2) + "pragma wal_checkpoint(restart);" + pay.format(2, 3))
print("paid", flush=True)
time.sleep(600)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def task(folder, *command, name="job"):
            (rack.root / folder).mkdir(exist_ok=True)
            return "run", "--name", name, "--local", "64MiB", "--map", f"bank:{folder}/db", "--", *command

        rack("volume", "create", "bank", "--size", "16MiB")
        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript(FILL), seed.close()
        rack(*task("a", "dd", "if=seed", "of=a/db", "bs=4096", "conv=notrunc,fsync"), cwd=rack.root)
        rack("volume", "snapshot", "bank@monday")

        server = rack.launch(*rack.argv(*task("a", sys.executable, "-c", SERVER, name="server")), cwd=rack.root, **PIPED)
        need(server.stdout.readline() == "paid\n", "the server did not commit")
        rack("stop", "server"), server.wait(60)
        if rack.attempt("volume", "delete", "bank").returncode:
            return False, "`volume delete` was refused"
        rack("volume", "clone", "bank@monday", "bank")

        folder = "b" if CONTROL else "a"
        query = "select sum(money), count(*) filter (where money) from accounts"
        found = rack.attempt(*task(folder, "sqlite3", f"{folder}/db", query), cwd=rack.root)
        said = f"the snapshot has 0|0 for the sum and the changed rows, and its clone gave {found.stdout.strip()!r} {found.stderr.strip()}"
        return found.stdout.strip() not in ("", "0|0"), said


own_mounts()
main(test)
