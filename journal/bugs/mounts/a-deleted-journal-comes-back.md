# A deleted journal comes back

A model tester found this by reading.

Two tasks committed in turn to one mapped SQLite database, from two folders. The first's folder was on a `--volume`, whose mount was then killed. After its restart, one `select` there
removed the second's commit for good. It showed in 6 of 6 runs, half of them in WAL mode.

SQLite syncs its journal when it makes it, but by default not the folder when it deletes it. `Journals::lock` told the rack that the journal has gone as soon as its name has, so other folders are let in.
A crash before ext4's next commit brings the journal back, and SQLite plays it over whatever has been written since. A power cut of a host should do the same to a folder on its own disk.

**Fix.** The folder is synced before `Journal::Gone`, and so is a journal that SQLite has only emptied. That costs each commit one more `fsync`, which was not measured.

**Test.** `client/a-deleted-journal-comes-back-and-undoes-commits.py`.
