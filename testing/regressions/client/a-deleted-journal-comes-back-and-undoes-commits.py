# variants: MODE=wal
"""Two tasks commit in turn to one mapped SQLite database, from two folders. SQLite does not sync the folder when it deletes its journal.
A crash of the first's mount must not bring that journal back, to be played over the second's commit.

MODE=wal uses a write-ahead log. CONTROL=1 syncs the folder after the first commit."""

import sqlite3
import sys
from signal import SIGKILL

from harness import CONTROL, MODE, PIPED, Rack, main, need, own_mounts, send, until

WORKER = """
import os, sqlite3, sys
print("ready", flush=True)
for line in sys.stdin:
    db = sqlite3.connect(sys.argv[1] + "/db", isolation_level=None)
    try:
        answer = db.execute(line).fetchall()
    except sqlite3.Error as error:
        answer = error
    db.close()
    if sys.argv[2:]:
        os.fsync(os.open(sys.argv[1], os.O_RDONLY))
    print(answer, flush=True)
"""


def ask(worker, text):
    print(text, file=worker.stdin, flush=True)
    return worker.stdout.readline().strip()


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def start(name, folder, *options):
            command = sys.executable, "-c", WORKER, folder, *["sync"] * bool(CONTROL)
            words = "run", "--name", name, "--local", "64MiB", *options, "--map", f"database:{folder}/db", "--", *command
            worker = rack.launch(*rack.argv(*words), cwd=rack.root, **PIPED | {"stdin": -1})
            need(worker.stdout.readline() == "ready\n", f"{name} did not start")
            return worker

        for volume in "database", "work":
            rack("volume", "create", volume, "--size", "32MiB")
        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript(f"pragma journal_mode = {MODE or 'delete'}; create table orders (name)"), seed.close()
        (rack.root / "other").mkdir()
        copy = "dd", "if=seed", "of=other/db", "bs=4096", "conv=notrunc,fsync"
        rack("run", "--local", "64MiB", "--map", "database:other/db", "--", *copy, cwd=rack.root)
        second = start("second", "other")

        # ext4 commits by itself after 5 s, which a loaded machine may take.
        for turn in range(3):
            first = start(f"first{turn}", "work", "--volume", "work:work")
            mount = rack.task(f"first{turn}@work")["pid"]
            need(ask(first, f"insert into orders values ('first{turn}')") == "[]", "the first commit failed")
            if (refusal := ask(second, f"insert into orders values ('second{turn}')")) != "[]":
                return False, f"the second task was refused: {refusal}"
            send(mount, SIGKILL), first.wait(60)
            until("the mount's end", lambda turn=turn: rack.task(f"first{turn}@work")["state"] != "running")
            again = start(f"again{turn}", "work", "--volume", "work:work")
            found = ask(again, "select name from orders")
            again.stdin.close(), again.wait(60)
            if f"second{turn}" not in found:
                return True, f"first{turn} and second{turn} were committed, and the database has {found}"
        return False, f"the database has {found}"


own_mounts()
main(test)
