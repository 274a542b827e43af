# variants: MODE=crash MODE=log
"""SQLite's journal is not in a `--map` volume, so a snapshot, clone or backup must wait for the end of a transaction.

Copies are made beside a writer that moves money without a pause. With MODE=crash it is killed in a transaction, and with MODE=log it
keeps a write-ahead log open. The copies must then be refused with the cause. CONTROL=1 has no writer."""

import sqlite3

from harness import CONTROL, MODE, PagingRack, expect, finish, main, need

WRITER = """
import os, sqlite3, sys, time
db = sqlite3.connect("db", isolation_level=None)
db.execute("pragma cache_size = 10")
while True:
    db.executescript("begin; update accounts set amount = amount - 1")
    sys.argv[1] == "crash" and os.kill(os.getpid(), 9)
    time.sleep(0.1)
    db.execute("update accounts set amount = amount + 1"), db.execute("commit")
    print("committed", flush=True)
"""
READER = 'import sqlite3; print(*sqlite3.connect("copy").execute("select sum(amount) from accounts").fetchone())'


def test():
    with PagingRack() as rack:
        seed = sqlite3.connect(rack.root / "seed", isolation_level=None)
        seed.executescript("create table accounts(amount, pad); begin")
        seed.executemany("insert into accounts values (100, zeroblob(100))", [()] * 2000)
        seed.execute("commit"), MODE == "log" and seed.execute("pragma journal_mode = wal").fetchall(), seed.close()
        rack("volume", "create", "db", "--size", "4MiB")

        def run(mapped, *command):
            return rack.run("64MiB", *command, options=["--map", mapped])

        def check(copy):
            expect(f"the sum in {copy}", finish(run(f"{copy}:copy", "/usr/bin/python3", "-c", READER), 30), (0, "200000"))

        need(finish(run("db:db", "dd", "if=seed", "of=db", "conv=notrunc,fsync"), 30)[0] == 0, "no copy")
        if CONTROL:
            rack("volume", "clone", "db", "clone")
            return check("clone"), "the copy was whole"
        writer = run("db:db", "/usr/bin/python3", "-c", WRITER, MODE or "")
        finish(writer, 30) if MODE == "crash" else expect("the writer", writer.stdout.readline(), "committed\n")
        copies = [("volume", "snapshot", "db@now"), ("volume", "clone", "db", "clone"), ("backup", rack.path("saved"))]
        if MODE:
            for words in copies:
                done = rack.attempt(*words)
                expect(f"a refusal of {words}, in {done.stderr!r}", (done.returncode, f'beside "{rack.root}/db"' in done.stderr), (1, True))
            rack("volume", "clone", "db", "clone", "--without-journal")
            return False, "each copy was refused, until the loss was accepted"
        rack(*copies[2]), rack(*copies[0]), rack(*copies[1])
        check("db@now"), check("clone")
        expect("the writer's status", writer.poll(), None)
        writer.terminate(), finish(writer, 30)
        rack("volume", "delete", "db")
        for name in "db@now", "clone":
            rack("volume", "delete", name)
        rack("restore", rack.path("saved"))
        return check("db"), "every copy was whole"


main(test)
