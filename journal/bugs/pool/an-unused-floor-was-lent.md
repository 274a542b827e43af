# The default pool lent an unused floor (pool-10)

Found by a model tester, and fixed by a model.

**How it showed.** A cache was ended within its floor of 400 MiB, beside a loan of 750 on a host of 1 GiB. In a pool of a set size it lived, with as little as 145 MiB of 350 local.

**Cause.** The unused part of a floor looks available to the kernel, and was lent as spare. And when a borrower's evictions made the host short for the seconds until the blades had packed them, the cache's cap stopped where it was.

**Fix.** The pool is what its tasks use and what is spare, and loans get what lies beyond all the floors. A fixed cap reports its use in steps for that.
A task that grows within its floor on a short host stands still while the host recovers, and pages only once that has not gained for 3 s.

**What failed.** The subtraction alone fed back on a host with memory blades: each eviction took twice its size, which called for the next, until the loan was 0 and the host short. There a loan now comes back only for a new floor.
Even then the cache had 245 to 322 MiB locally, since it grew faster than the blades packed. Hence the wait.
That still ran out on busy cores: a blade counted its own free frames as available, so it saw no need to give back the 150 MiB that packing had freed. It now judges that by the host's figures.

**Cost.** Unused floors and fixed caps are no longer lent on a host with the default pool. A task in its floor can stand still for seconds on a short host.

**Tests.** `pool/the-default-pool-lends-an-unused-floor-for-good.py`, and the simulation's `an_unused_floor_is_not_lent_…`.
