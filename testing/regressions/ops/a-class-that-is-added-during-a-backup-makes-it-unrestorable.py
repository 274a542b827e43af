"""A backup that exits with 0 must restore into a new cluster, also if a class was added while it ran.

While `backup` reads the first tenant's volume, the operator adds a class, and a later tenant makes a volume of it.
CONTROL=1 adds the class before the backup."""
# id: ops-20 at 27a980e6

from harness import CONTROL, PIPED, Rack, finish, main, need, until

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1, "--blade-size", "16TiB"
GOLD = "[class.gold]\nreplicas = 2\n"


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        # Looking through its holes takes a few seconds.
        old("volume", "create", "archive", "--size", "8TiB", "--tenant", "ann")
        old("volume", "create", "first", "--size", "8MiB", "--tenant", "bob")
        if CONTROL:
            old.spec(GOLD)
        backup = old.launch(*old.argv("backup", old.root / "saved"), **PIPED)
        until("ann's turn", lambda: any(it["tenant"] == "fatewire.backup" for it in old.rows("volumes")), 30, 0.01)
        old.spec(GOLD)
        old("volume", "create", "second", "--size", "8MiB", "--tenant", "bob", "--fate", "gold")
        need(backup.poll() is None, "a backup that is still at work")
        if finish(backup, 60)[0] != 0:
            return False, "the backup has failed"
        done = new.attempt("restore", old.root / "saved")
        return done.returncode, f"restore exited with {done.returncode}, and made {len(new.rows('volumes'))} volumes: {done.stderr.strip()}"


main(test)
