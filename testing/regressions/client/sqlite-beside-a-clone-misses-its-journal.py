"""Two workers have a volume each, cloned from one template, and map the same database at the same path inside it. The first is killed in a
transaction, and its journal stays on its volume. The second must not be let in without that journal.

CONTROL=1 formats the two volumes separately."""
# id: client-1 at 27a980e6

import sqlite3
import sys

from harness import CONTROL, PIPED, Rack, main, need, own_mounts

HALF = """
import sqlite3, time
db = sqlite3.connect("work/db", isolation_level=None)
db.executescript("pragma cache_size = 5; begin; update accounts set money = money - 1 where id <= 100")
print("half", flush=True)
time.sleep(600)
"""
FILL = """
create table accounts (id integer primary key, money, note, padding);
with recursive ids(id) as (select 1 union all select id + 1 from ids where id < 200)
insert into accounts select id, 0, 'old', zeroblob(3000) from ids;
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def worker(volume, *command):
            return "run", "--local", "64MiB", "--volume", f"{volume}:work", "--map", "database:work/db", "--", *command

        def sql(volume, text):
            return rack.attempt(*worker(volume, "sqlite3", "work/db", text), cwd=rack.root)

        for volume in ("database", "first", "second") if CONTROL else ("database", "template"):
            rack("volume", "create", volume, "--size", "32MiB")
        if not CONTROL:
            rack("run", "--local", "64MiB", "--volume", "template:work", "--", "touch", "work/settings", cwd=rack.root)
            for volume in "first", "second":
                rack("volume", "clone", "template", volume)
        seed = sqlite3.connect(rack.path("seed"))
        seed.executescript(FILL), seed.close()
        rack(*worker("first", "dd", "if=seed", "of=work/db", "bs=4096", "conv=notrunc,fsync"), cwd=rack.root)

        first = rack.launch(*rack.argv(*worker("first", sys.executable, "-c", HALF)), cwd=rack.root, **PIPED)
        need(first.stdout.readline() == "half\n", "the first worker did not begin")
        first.kill(), first.wait()

        second = sql("second", "select sum(money) from accounts; update accounts set note = 'new' where id = 1")
        again = sql("first", "select sum(money), (select note from accounts where id = 1) from accounts")
        need(again.returncode == 0, f"the first worker cannot read: {again.stderr}")
        if second.returncode:
            return again.stdout.strip() != "0|old", f"the second worker was refused, and the first reads {again.stdout.strip()}"
        seen, found = second.stdout.strip(), again.stdout.strip()
        return (seen, found) != ("0", "0|new"), f"the second worker read a sum of {seen}, not 0, and committed 'new'; the first then reads {found}"


own_mounts()
main(test)
