# An unmap outran a group mate's death (fate-8)

Found by a model tester, and fixed by a model.

**How it showed.** A producer's processor died and its pipe closed. Its group mate unmapped its half-written output, which stayed healthy.

**Cause.** Only an end waited for the task's group and mounts to outlive it.

**Fix.** So does the unmap of a taintable region that the task has written.

**Cost.** Such an unmap takes up to 0.3 s.

**Tests.** `deaths/an-unmap-outruns-a-group-mates-death.py`.
