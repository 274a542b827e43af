# variants: MODE=wal
"""Two tasks map two different SQLite volumes at the same PATH, beside which both would keep their journals. While the first is in a
transaction, a query in the second must not take that journal for its own.

MODE=wal has both in WAL mode, and the first merely open after a commit. CONTROL=1 gives each task its own path."""
# id: client-8 at 27a980e6

import sqlite3
import subprocess
import sys

from harness import CONTROL, MODE, PIPED, Rack, main, need

WRITER = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("pragma cache_size = 5; begin; update rows set padding = randomblob(3000);" + sys.argv[2])
print("up", flush=True)
input()
"""
FILL = """
pragma journal_mode = {mode};
create table rows (id integer primary key, owner, padding);
with recursive ids(id) as (select 1 union all select id + 1 from ids where id < 200)
insert into rows select id, '{owner}', zeroblob(3000) from ids;
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        paths = {"alice": "db", "bob": "db2" if CONTROL else "db"}

        def job(owner, *command):
            return "run", "--local", "64MiB", "--map", f"{owner}:{paths[owner]}", "--", *command

        def ask_bob():
            return rack.attempt(*job("bob", "sqlite3", paths["bob"], "select owner, count(*) from rows group by 1"), cwd=rack.root)

        for owner, path in paths.items():
            rack("volume", "create", owner, "--size", "16MiB")
            seed = sqlite3.connect(rack.path(owner))
            seed.executescript(FILL.format(mode=MODE or "delete", owner=owner)), seed.close()
            rack(*job(owner, "dd", f"if={owner}", f"of={path}", "bs=4096", "conv=notrunc,fsync"), cwd=rack.root)
        need(ask_bob().stdout.strip() == "bob|200", "the second database is not as it was made")

        command = job("alice", sys.executable, "-c", WRITER, paths["alice"], "commit" if MODE else "")
        alice = rack.launch(*rack.argv(*command), cwd=rack.root, **PIPED | {"stdin": subprocess.PIPE})
        need(alice.stdout.readline() == "up\n", "the first job did not begin")
        meanwhile = ask_bob()
        alice.communicate("\n", timeout=30)
        found = ask_bob()
        is_wrong = found.stdout.split() != ["bob|200"] or meanwhile.returncode == 0 and meanwhile.stdout.split() != ["bob|200"]
        return is_wrong, f"bob's volume had bob|200; it gave {meanwhile.stdout.split()} beside alice's job, and {found.stdout.split()} afterwards"


main(test)
