# A full link doubled private regions

On real machines, 44 of 44 tasks had regions of two to three times what they used, such as 5,145 MiB in 14,052. That room counts against quotas and blades, so quick tasks could take what slow ones needed.

A late write stalls its stripe, and the region grows so that eviction can go round a silent blade. It did so by half at a time, until half of it was free. On a full link every stripe stalls, so it always went that far.

A silent blade is declared in about a second, so the room that it calls for does not depend on the region's size. Stalls now add steps of 256 MiB at most, and none once they have added 512, until the region has to grow for its use. Small regions grow as before.

The rule has a unit test in `paging/src/remote/growth/state.rs`. It has not been run on those machines.
