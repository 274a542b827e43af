# variants: MODE=log
"""SQLite keeps a journal beside the path of its database, so on a `--map` file a task in another folder misses it.

Tasks in two folders, as on two hosts, take turns to commit. Then one is killed in a transaction that moves money, or with MODE=log
after a commit to its write-ahead log. The other must be refused with the cause until the first has opened the database again.
CONTROL=1 gives both the same folder."""

import sqlite3

from harness import CONTROL, MODE, PagingRack, expect, finish, main, need

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect("db", isolation_level=None)
db.executescript("pragma cache_size = 10;" + sys.argv[1])
sys.argv[2:] and os.kill(os.getpid(), 9)
print(*db.execute("select sum(amount) from accounts").fetchone())
db.close()
"""


def test():
    with PagingRack() as rack:
        seed = sqlite3.connect(rack.root / "seed", isolation_level=None)
        seed.executescript("create table accounts(amount, pad); begin")
        seed.executemany("insert into accounts values (100, zeroblob(100))", [()] * 2000)
        seed.execute("commit"), MODE and seed.execute("pragma journal_mode = wal").fetchall(), seed.close()
        rack("volume", "create", "db", "--size", "16MiB")

        def run(host, *command):
            (folder := rack.root / ("a" if CONTROL else host)).mkdir(exist_ok=True)
            return finish(rack.run("64MiB", "env", "-C", folder, *command, options=["--map", f"db:{folder}/db"]), 30)

        def ask(host, *words):
            return run(host, "/usr/bin/python3", "-c", PROGRAM, *words)

        need(run("a", "dd", "if=../seed", "of=db", "conv=notrunc,fsync")[0] == 0, "no copy")
        deposit = "update accounts set amount = amount + 1 where rowid = 1"
        expect("the sums after two commits", [ask(host, deposit) for host in "ab"], [(0, "200001"), (0, "200002")])
        ask("a", deposit if MODE else "begin; update accounts set amount = amount - 1", "dies")
        right = 0, "200003" if MODE else "200002"
        status, said = ask("b", "")
        if (status, said) != right and not (status and f'beside "{rack.root}/a/db"' in said):
            return True, f"the other task gave {status} and {said!r}, and the sum is {right[1]}"
        expect("the sums once the journal has been folded in", [ask(host, "") for host in "ab"], [right] * 2)
        return False, "every answer was right, or an error with its cause"


main(test)
