# id: backup-23 at 0ef09670
"""A rack whose switch tables are under half full can be saved.

The protection table has 128 rows, and one tenant has 60 volumes. At the default size the same share is about 14,000 volumes, or
fewer beside tasks and regions.
CONTROL=1 has 50 volumes.
"""

from harness import CONTROL, Rack, main

TABLES = "tables = { tasks = 16384, regions = 128, mappings = 131072, groups = 65536, updates_per_second = 20000 }"


def test():
    rack = Rack()
    rack.use_topology("a", "switches = 2, processors = 1, memory = 2, storage = 2", 40, TABLES)
    with rack:
        for number in range(50 if CONTROL else 60):
            rack("volume", "create", f"v{number}", "--size", "1MiB", "--tenant", "ann")
        done = rack.attempt("backup", rack.path("saved"))
        return done.returncode, f"backup exits with {done.returncode}: {(done.stderr or done.stdout).strip()}"


main(test)
