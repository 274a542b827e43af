# Two databases shared a journal

Ids: client-8 and client-1. A model tester found both.

**How it showed.** Two tasks mapped different SQLite volumes at one PATH, and a `select` in one played the other's journal into it. Two workers on clones of one volume were taken to share a journal
that only one of them had, and a commit was lost.

**Cause.** The rack compared a journal's place only with the record of the same region. It named a place on a volume by ext4's `f_fsid`, which a clone shares.

**Fix.** Tasks that map different volumes at one path take turns, by locks on the folder, and SQLite sees a busy database meanwhile. A place on a volume is named by the volume's id.
A record of an earlier release still matches.

The first idea was only to have the controller refuse a place that another region has. That misses other racks and clusters, and a reader that has its lock just before a log appears. It also fails jobs that
only needed to wait, and lets a tenant take another's path by naming it.

**Cost.** An `open` and up to five `fcntl` calls for each of SQLite's locks, beside its two commits at the controller. A writer needs to be able to read its folder.

**Tests.** `client/two-databases-at-one-path-share-a-journal.py` and `client/sqlite-beside-a-clone-misses-its-journal.py`.

## A hole in that fix

A model tester killed a task that had a record and no hot file, and then a writer of another rack or tenant at the same path. The first record vouched for the second's log. We had seen that it took two crashes, and had let it pass.

A writer now leaves a symbolic link, `PATH-fatewire`, which names its volume until its journal has gone. A hot file beside another volume's link is refused. That costs each transaction a link and its removal.
On a file system without links, only the rack's record is left. `clients/a-stale-record-admits-another-volumes-journal.py` tests it.
