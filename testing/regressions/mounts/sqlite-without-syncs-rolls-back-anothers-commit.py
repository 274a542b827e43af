"""With `synchronous = off`, which is safe against a program's crash, SQLite's journal is hot before it takes its exclusive lock.
A task dies there. Another folder's commit must be refused, or outlast the first folder's next open. CONTROL=1 has one folder."""

import sqlite3

from harness import CONTROL, PagingRack, finish, main, need

PROGRAM = """
import os, sqlite3, sys
db = sqlite3.connect("db", isolation_level=None)
db.executescript("pragma synchronous = off;" + sys.argv[1])
sys.argv[2:] and os.kill(os.getpid(), 9)
print(*db.execute("select sum(amount) from accounts").fetchone())
"""


def test():
    with PagingRack() as rack:
        seed = sqlite3.connect(rack.root / "seed", isolation_level=None)
        seed.executescript("create table accounts(amount); insert into accounts values (100)"), seed.close()
        rack("volume", "create", "db", "--size", "16MiB")

        def run(host, *command):
            (folder := rack.root / ("a" if CONTROL else host)).mkdir(exist_ok=True)
            return finish(rack.run("64MiB", "env", "-C", folder, *command, options=["--map", f"db:{folder}/db"]), 30)

        def ask(host, *words):
            return run(host, "/usr/bin/python3", "-c", PROGRAM, *words)

        need(run("a", "dd", "if=../seed", "of=db", "conv=notrunc,fsync")[0] == 0, "no copy")
        ask("a", "begin; update accounts set amount = 0", "dies")
        commit, found = ask("b", "update accounts set amount = amount + 1"), ask("a", "")
        return found != (0, "100" if commit[0] else "101"), f"the commit gave {commit}, and then the sum is {found}"


main(test)
