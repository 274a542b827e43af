# One tenants load on full links replaces the switch (links-11)

Found by a model tester.

**How it shows.** One tenant's load on slow links with deep queues can cause needless takeovers.

**Cause.** The queue before the switch held its grants up too, so it reported itself as slow before it had any reason to suspect congestion.

**Fix.** [It waits for the queue to empty](../../decisions/congestion-is-a-measured-delay.md). Near misses remain on crowded cores, so the bug is still listed.

**Test.** `testing/regressions/links/one-tenants-load-on-full-links-replaces-the-switch.py`.
