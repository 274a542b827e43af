# A drain ignores a files new order

Found by a model tester. It is open.

**How it shows.** After a file has only been reordered, a drain still moves its services in the old order.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/services/a-drain-ignores-a-files-new-order.py`, which is expected to fail.
