# Forked workers took ten times their cap (pool-7)

Found by a model tester, and fixed by a model.

**How it showed.** Twelve workers that wrote to a table of 150 MiB had 1.9 GiB under a cap of 180 MiB, and the kernel killed another tenant.

**Cause.** The kernel copies a shared page by itself. The pager learned of it up to a second later, and nothing slowed the writers.

**Fix.** While a task relies on sharing, its processes' minor faults are counted every 4 ms. Once copies may be a quarter of the cap beyond it, the program is frozen until they have been measured and evicted.
Charging each child in full at the fork would have made every `BGSAVE` evict its server. Write protection cannot hold a writer, since the mappings use its asynchronous mode.

**What failed.** Eight writers in a pool of 200 MiB still peaked at 300 to 480. A borrower's reach included what it had taken without a grant, and the thread missed 26 ms of copies while it measured.
A reach now stays within the pool, and a fast copier is held before it is measured. What is left is the pager's wait for a core.

**Cost.** A task that shares more than a quarter of its cap wakes a thread every 16 ms while idle. One that copies faster than it evicts stands still as a whole, and not only in the writers.

**Tests.** `pool/forked-writers-exhaust-a-host-and-kill-another-tenant.py`.
