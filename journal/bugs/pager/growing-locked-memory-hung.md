# Growing locked memory hung

Id: pager-8. Found by a model tester at 0ef09670.

An `mremap` that moved and grew locked memory hung if that had no access when it was locked, or once had a guard page.
Such a mapping is unregistered while it grows, but only if it had no remote page and no gap in the table.

Its remote pages are now fetched first, and the kernel says whether all of it is registered. A growing `mremap` of remote pages costs a read of `status`, and of `smaps` if the process has locked anything.

Test: pager-8, in both modes.
