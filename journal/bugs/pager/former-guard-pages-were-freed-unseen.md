# Former guard pages were freed unseen

Ids: pager-9. Found by a model tester at 0ef09670.

`MADV_FREE` on pages that had once been guard pages ended the task. They had left the table's mappings, so the real advice was let through, and the kernel later dropped them.

The kernel now says whether any of the range is registered. If so, the advice is replaced as for other paged memory.

Test: pager-9.
