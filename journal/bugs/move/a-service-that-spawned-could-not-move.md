# A service that spawned could not move

A model tester found it, and another model fixed it.

**How it showed.** It stood still for 2 s, and was refused in 64 of 100 tries (report-13).

**Cause.** The hold stopped a child of `vfork`, for which its parent waited. A process that was ending looked pinned.

**Fix.** Such a child runs to its `exec`, and ending processes are not judged.

**Test.** `report/a-service-that-spawns-stalls-and-cannot-move`.
