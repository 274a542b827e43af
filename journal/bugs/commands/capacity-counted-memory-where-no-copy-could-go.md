# `capacity` counted memory where no copy could go (upgrade-6)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** It gave no warning, and after the loss the rebuild was given up.

**Cause.** It added the spare memory of every remaining host, also the mirror's.

**Fix.** Each lost copy draws only on the hosts that could take it. The unit test had expected the sum, and now has the same cases with one host's memory.

**Test.** `testing/regressions/services/capacity-counts-memory-where-no-copy-can-go.py`.
