# A repair killed a full blade

Id: backup-17 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** On a full disk, `scrub` repaired pages that snapshots share. That took the room of other files, and killed the blade at every start.

**Cause.** Each relative gets its own new image, and only a partial copy refused pages for lack of room.

**Fix.** A full blade refuses the repair of a copy that shares pages. Reads go to the mirror, and `scrub` counts the pages and fails.

**Cost.** Those pages have one good copy until there is room.

**Test.** The script.
