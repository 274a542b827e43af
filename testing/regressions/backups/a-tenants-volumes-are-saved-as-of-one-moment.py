"""A program keeps its log on one volume and its tables on another, and always syncs the log first.

In a backup its tables must not be ahead of its log, which no power cut could cause. CONTROL=1 keeps both on one volume."""

import sys

from harness import CONTROL, PagingRack, main, until

PROGRAM = """
import itertools, os, sys
files = [os.open(f"{folder}/{name}", os.O_CREAT | os.O_WRONLY | os.O_DSYNC) for folder, name in zip(sys.argv[1:], "lt")]
for commit in itertools.count():
    for file in files:
        os.pwrite(file, b"%9d " % commit, 0)
    if commit == 0:
        open("begun", "w")
"""
BACKUPS = 3


def test():
    with PagingRack() as rack:
        folders, found = ["log", "log" if CONTROL else "tables"], []
        rack("volume", "create", "log", "--size", "32MiB"), rack("volume", "create", "tables", "--size", "32MiB")
        run = "run", "--local", "32MiB", "--volume", "log:log", "--volume", "tables:tables"
        program = rack.launch(*rack.argv(*run, "--name", "db", "--", sys.executable, "-c", PROGRAM, *folders), cwd=rack.root)
        until("the first commit", (rack.root / "begun").exists)
        for nth in range(BACKUPS):
            rack("backup", rack.root / f"saved{nth}")
        rack("stop", "db")
        program.wait(30)
        for nth in range(BACKUPS):
            until("the mounts' end", lambda: not any(it["tasks"] for it in rack.rows("volumes")))
            rack("restore", rack.root / f"saved{nth}")
            log, tables = map(int, rack(*run, "--", "cat", f"{folders[0]}/l", f"{folders[1]}/t", cwd=rack.root).split())
            found.append(tables - log)
        return any(it not in (-1, 0) for it in found), f"the backups' tables are ahead of their logs by {found} commits"


main(test)
