# One tenants load on full links replaces the switch (links-11)

Found by a model tester. It is open.

**How it shows.** One tenant's load on slow links with deep queues can cause needless takeovers.

**Cause.** By reading at 0ef09670: `sup/detector/second_opinion.rs`, `weigh`

**Fix.** None was attempted.

**Test.** `testing/regressions/links/one-tenants-load-on-full-links-replaces-the-switch.py`, which is expected to fail.
