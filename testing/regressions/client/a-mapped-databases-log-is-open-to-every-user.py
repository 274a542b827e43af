"""No other user of the host may read or write the log of a tenant's SQLite database on a `--map` file.

SQLite gives its journal and its log the mode of the database, whatever the umask. CONTROL=1 has the database in an ordinary file."""
# id: client-9 at 27a980e6

import pwd
import subprocess

from harness import CONTROL, PIPED, Rack, main, need, sh

PROGRAM = """
umask 077
sqlite3 seed 'pragma journal_mode = wal; create table cards (number)' > /dev/null
dd if=seed of=db bs=4096 conv=notrunc status=none
exec sqlite3 db
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("--tenant", "bank", "volume", "create", "cards", "--size", "16MiB")
        run = "--tenant", "bank", "run", "--local", "64MiB", *([] if CONTROL else ["--map", "cards:db"]), "--", "sh", "-ec", PROGRAM
        task = rack.launch(*rack.argv(*run), cwd=rack.root, **PIPED | {"stdin": subprocess.PIPE})
        task.stdin.write("insert into cards values ('a-private-row'); select 'up';\n"), task.stdin.flush()
        need(task.stdout.readline() == "up\n", "SQLite did not start")
        nobody = pwd.getpwnam("nobody")
        stranger = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": [], "cwd": rack.root, "check": False}
        reads = sh("grep", "-q", "a-private-row", "db-wal", **stranger).returncode == 0
        writes = sh("test", "-w", "db-wal", **stranger).returncode == 0
        mode = (rack.root / "db-wal").stat().st_mode & 0o777
        return reads or writes, f"the log has mode {mode:o}; another user finds the row there: {reads}, and may write it: {writes}"


main(test)
