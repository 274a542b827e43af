# Caps crept past the pool's total (fleet-2, pool-1)

Found by a model tester, and fixed by a model.

**How it showed.** Under a full link, a full quota, short blades or no majority, tasks held up to 729 MiB of 384.

**Cause.** The allowance under which faults go on during a cut grew with each fall of the limit, and did not shrink with a rise. A cut that had to wait raised the cap to all that the task held, the copies of its refused writes included. And the law granted whatever a task held.

**Fix.** A rise comes off the allowance first. A cut that waits keeps no more than was once granted. An overdrawn pool raises no grant.

**Cost.** A borrower that cannot evict, and that nobody can lend to, is ended sooner. The copies of late writes still come on top: four tasks beside short blades had 227 MiB of 200.

**Tests.** `fleet/a-full-link-overdraws-the-pool.py`, `pool/tasks-that-cannot-evict-pass-the-pools-size.py`, `memory/a-growing-borrower-passes-its-pool-beside-short-blades.py`, unit tests in `budget.rs` and `loan.rs`, and the arbiter's simulation.
