# A lone replica rolls back (controller-4)

**Found by** a model tester. A model fixed it.

**How it showed.** With one replica, a flipped bit in the last record made a confirmed region vanish at the next start, with no warning.

**Cause.** After a commit in one phase, `redb` takes a bad checksum for a torn write and goes back to the commit before. The
records' own checksums never saw the damage.

**Fix.** A lone replica commits in two phases, after which `redb` reports the damage and the replica refuses to start. Several
replicas keep one phase, because recovery already treats each disk as possibly old.

**Cost.** A second flush for each commit of a lone replica.

**Test.** The script `controller-4`.
