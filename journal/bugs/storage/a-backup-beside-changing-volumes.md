# A backup beside volumes that come and go

Ids ops-20, ops-8, ops-12 and ops-9 at 27a980e6. A model tester found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A successful backup did not restore | Classes were read at the start, and volumes at their tenant's turn | A volume is described by its snapshot, and brings its class |
| `backup` waited for ever | Each deletion cancelled the cut, and the next had its own 45 s | The switch keeps one deadline for the backup's task. The command gives a tenant up after 90 s of cancellations. |
| A healthy volume was called missing | "No such volume" was a hindrance, and outlived the name's absence | The cut is stale, and is ordered again |
| A killed backup's snapshots stayed on the disks | 4,500 tombstones in one command overflowed the 4,096 in the rows | The snapshots of one cut share a tombstone |

We considered leaving volumes that are made during the wait out of the cut, so that it must converge. But a tenant that renames by cloning and deleting
would then lose that volume. The cost is that a tenant which deletes volumes faster than its mounts can write their caches is still not saved.

The scripts are in `testing/regressions/ops`.
