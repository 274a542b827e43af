# Forked workers stored their pages again

Ids: idle-1, idle-7. Found by a model tester at 0ef09670.

A table that six workers shared was stored once for each, and the task was ended for its quota.

In idle-1 each worker's reference to the shared copy lapsed, which freed nothing. Keeping every shared copy would fill the quota with outdated ones.
So such a copy now lapses only if its page's digest differs. That is checked once after a fetch, and again when slots run out, for about 3 µs a page.

In idle-7 each freed page was taken off the count of shared pages, and a count of zero was never measured. A measurement is now due until one has found that nothing is shared.
As before, it is made only when the cap binds, so `status` can overstate a task that fits.

Tests: the scripts with those ids.
