"""After a forced recovery, no backup, clone or other folder may get a mapped SQLite database without its journal.

A writer opens a database in WAL mode while one replica is away, and commits 50 rows. The other two replicas lose their disks, and the
operator accepts the loss. With MODE=crash the database has the default journal, and the seal ends the writer in a transaction.
CONTROL=1 takes the replica away only after the writer has begun.
"""
# id: recover-1 at 27a980e6
# variants: MODE=crash

import sqlite3

from forgetting import SMALL, lose_the_others, take_one_away
from harness import CONTROL, MODE, PIPED, Rack, finish, main, need, wait

WRITER = """
import sqlite3, sys, time
db = sqlite3.connect("db", isolation_level=None)
db.executescript("pragma cache_size = 10; pragma synchronous = full")
if sys.argv[1] == "crash":
    db.executescript("begin; update accounts set amount = amount - 1")
else:
    db.execute("pragma journal_mode = wal").fetchall()
    for _ in range(50):
        db.execute("insert into accounts values (1, '')")
print("ready", flush=True)
time.sleep(100)
"""
READER = 'import sqlite3; print(*sqlite3.connect("db").execute("select sum(amount) from accounts").fetchone())'
RIGHT = "200000" if MODE == "crash" else "200050"


def test():
    with Rack(*SMALL) as rack:
        seed = sqlite3.connect(rack.root / "seed", isolation_level=None)
        seed.executescript("create table accounts(amount, pad); begin")
        seed.executemany("insert into accounts values (100, zeroblob(100))", [()] * 2000)
        seed.execute("commit"), seed.close()
        rack("volume", "create", "db", "--size", "4MiB")

        def run(folder, volume, *command):
            (rack.root / folder).mkdir(exist_ok=True)
            argv = rack.argv("run", "--local", "64MiB", "--map", f"{volume}:db", "--", *command)
            return rack.launch(*argv, cwd=rack.root / folder, **PIPED)

        def read(folder, volume):
            status, said = finish(run(folder, volume, "/usr/bin/python3", "-c", READER), 30)
            return said if status == 0 else "refused"

        need(finish(run("home", "db", "dd", "if=../seed", "of=db", "conv=notrunc,fsync"), 30)[0] == 0, "no database")
        away = None if CONTROL else take_one_away(rack)
        writer = run("home", "db", "/usr/bin/python3", "-c", WRITER, MODE or "")
        need(writer.stdout.readline() == "ready\n", "the writer did not begin")
        if CONTROL:
            away = take_one_away(rack)
            rack("volume", "create", "forgotten", "--size", "1MiB")
        need(lose_the_others(rack, away), "the rack was not sealed")
        need(finish(writer, 30)[0] is not None, "the writer outlived the seal")
        wait(lambda: rack.volume("db")["state"] == "healthy")

        found = {}
        has_backup = rack.attempt("backup", rack.path("saved")).returncode == 0
        has_snapshot = rack.attempt("volume", "clone", "db", "clone").returncode == 0
        found["the clone"] = read("of-clone", "clone") if has_snapshot else "refused"
        found["another folder"] = read("elsewhere", "db")
        at_home = read("home", "db")
        if has_backup:
            rack("restore", rack.path("saved"), "--only", "default/db")
        found["the backup"] = read("restored", "db") if has_backup else "refused"
        return at_home != RIGHT or not set(found.values()) <= {RIGHT, "refused"}, f"the sum is {RIGHT}, and beside its journal {at_home}; but: {found}"


main(test)
