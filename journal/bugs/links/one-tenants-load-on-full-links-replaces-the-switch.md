# One tenants load on full links replaces the switch (links-11)

Found by a model tester.

**How it shows.** One tenant's load on slow links with deep queues can cause needless takeovers.

**Cause.** The queue before the switch held its grants up too, so it reported itself as slow before it had any reason to suspect congestion.

**Fix.** [It waits for the queue to empty](../../decisions/congestion-is-a-measured-delay.md).

**A second cause.** Near misses remained on crowded cores. Ordinary busy loops gave none in 3 runs, so we took the pipelines' core away for 0.7 s at a time, and left the control lane its own. That gave a takeover in 2 runs of 4,
and false reports in a third. The count of bytes stood still in each: a pipeline that waits for a core counts nothing, which passed for an empty queue. Now the supervisor has every pipeline look at its links before it calls itself slow.
A late controller majority no longer counts either while the grants are late too, since both wait in one queue. We found that by reading.

**Test.** The scenario `pipelines_that_wait_for_a_core_do_not_make_a_queue_pass_for_a_slow_host`, and `testing/regressions/links/one-tenants-load-on-full-links-replaces-the-switch.py`.
