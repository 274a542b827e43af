"""A service keeps an SQLite database on a `--volume`, and opens one more connection after a move. No commit may be lost.

MODE=wal uses a write-ahead log. CONTROL=1 leaves the service where it is."""
# id: move-1 at 27a980e6
# variants: MODE=wal
# one way: a movable service is always traced

import json

from harness import CONTROL, MODE, Rack, main, own_network, say, until, wait
from moves.servers import CLASS, use_criu

PROGRAM = """import json, os, sqlite3, sys, threading, time
def connect():
    return sqlite3.connect('data/db', timeout=30, isolation_level=None, check_same_thread=False)
def work(connection, name):
    for number in range(300):
        try:
            connection.execute('begin immediate')
            connection.execute('insert into rows values (?, randomblob(300))', [f'{name} {number}'])
            time.sleep(0.001)
            connection.execute('commit')
            confirmed.append(f'{name} {number}')
        except sqlite3.Error as error:
            errors.add(str(error))
            connection.rollback()
        time.sleep(0.001)
old, confirmed, errors = connect(), [], set()
old.execute(f'pragma journal_mode = {sys.argv[1]}')
old.execute('create table rows (name primary key, filling)')
devices = [os.stat('data/db').st_dev]
print('ready')
while not os.path.exists('go'):
    time.sleep(0.05)
devices.append(os.stat('data/db').st_dev)
new = connect()
threads = [threading.Thread(target=work, args=it) for it in [(old, 'old'), (new, 'new')]]
[it.start() for it in threads], [it.join() for it in threads], old.close(), new.close()
try:
    found, check = {it for it, in connect().execute('select name from rows')}, connect().execute('pragma integrity_check').fetchone()[0]
except sqlite3.Error as error:
    found, check = set(), str(error)
print(json.dumps(dict(devices=devices, confirmed=len(confirmed), lost=len(set(confirmed) - found), check=check[:80], errors=list(errors))))
time.sleep(1000)
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        programs = {"other": ["sleep", 1000], "db": ["/usr/bin/python3", "-uc", PROGRAM, MODE or "delete"]}
        for name, program in programs.items():
            rack("volume", "create", name, "--size", "64MiB")
            options = "--name", name, "--fate", "svc", "--local", "32MiB", "--volume", f"{name}:{rack.root}/data"
            rack("run", "--detach", *options, "--", *program, cwd=rack.root)
        until("the database", lambda: "ready" in rack("logs", "db"))
        rack("stop", "other")
        if not CONTROL:
            moved = rack.attempt("move", "db")
            say(moved.stdout.strip(), moved.stderr.strip())
        (rack.root / "go").touch()
        if not (lines := wait(lambda: [it for it in rack("logs", "db").splitlines() if it[:1] == "{"], 60)):
            return True, f"the program has crashed or hung: {[it[:150] for it in rack('logs', 'db').splitlines()[-8:]]}"
        report = json.loads(lines[0])
        return report["lost"] or report["check"] != "ok" or report["errors"], f"the program reports {report}"


use_criu()
own_network()
main(test)
