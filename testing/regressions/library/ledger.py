"""A service that commits numbered rows to SQLite, and notes in `NAME.record` what it found, confirmed, and when it ran.

Its arguments are its name and the database's folder."""

import os
import signal
import sqlite3
import sys
import threading
import time

PROGRAM = __file__


def serve(name, folder):
    record, me = os.open(f"{name}.record", os.O_WRONLY | os.O_APPEND | os.O_CREAT), f"{time.monotonic():.4f}"

    def note(*words):
        os.write(record, (" ".join(map(str, (f"{time.monotonic():.4f}", me, *words))) + "\n").encode())

    def tick():
        while not time.sleep(0.01):
            note("tick", 0)

    signal.signal(signal.SIGTERM, lambda *_: (note("stopped", 0), os._exit(0)))
    threading.Thread(target=tick, daemon=True).start()
    try:
        db = sqlite3.connect(f"{folder}/db", isolation_level=None)
        db.executescript("pragma journal_mode = wal; pragma synchronous = full; create table if not exists t (n integer primary key, pad)")
        count, last = db.execute("select count(*), coalesce(max(n), 0) from t").fetchone()
        note("found" if count == last else "gaps", last)
        while True:
            last += 1
            db.execute("insert into t values (?, randomblob(300))", (last,))
            note("confirmed", last)
            time.sleep(0.005)
    except sqlite3.Error as error:
        note("error", str(error).replace(" ", "_"))
        os._exit(1)


if __name__ == "__main__":
    serve(*sys.argv[1:3])
