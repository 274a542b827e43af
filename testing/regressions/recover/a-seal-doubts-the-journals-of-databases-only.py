"""After an accepted loss, a volume that is no database must be cloned and saved as ever. A database that has no journal must be
refused, until an empty journal marks its place."""

import sqlite3

from forgetting import SMALL, lose_the_others, take_one_away
from harness import Rack, expect, main, need, until


def test():
    with Rack(*SMALL) as rack:
        run = lambda *command: rack.attempt("run", "--local", "64MiB", "--map", "db:db", "--", *command, cwd=rack.root)
        read = lambda: run("sqlite3", "db", "select * from t").stdout.strip()
        clone = lambda name: rack.attempt("volume", "clone", name, f"{name}-copy").returncode
        sqlite3.connect(rack.root / "seed").executescript("create table t (n); insert into t values (7)")
        for name in "db", "plain":
            rack("volume", "create", name, "--size", "4MiB")
        need(run("dd", "if=seed", "of=db", "conv=notrunc,fsync").returncode == 0, "the database")
        away = take_one_away(rack)
        rack("volume", "create", "forgotten", "--size", "1MiB")
        need(lose_the_others(rack, away), "the seal")
        until("the volumes", lambda: all(it["state"] == "healthy" for it in rack.rows("volumes")))

        backup = rack.attempt("backup", rack.root / "saved")
        expect("the backup", (backup.returncode, "volume db of" in backup.stderr, "volume plain" in backup.stderr), (1, True, False))
        expect("the clones and a reader", (clone("plain"), clone("db"), read()), (0, 1, ""))
        (rack.root / "db-journal").touch()
        expect("a transaction", run("sqlite3", "db", "begin exclusive; commit").returncode, 0)
        expect("the same with a marked place", (read(), clone("db"), rack.attempt("backup", rack.root / "saved").returncode), ("7", 0, 0))
        return False, "only the database was refused, and only until then"


main(test)
