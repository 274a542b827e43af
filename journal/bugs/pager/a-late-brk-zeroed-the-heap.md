# A late `brk` zeroed the heap

Ids: pager-1, pager-7. Found by a model tester at 0ef09670.

Remote pages of the heap read as zeros if other threads called `brk(0)` while it grew, or after `PR_SET_MM_MAP` had moved it.

The pager took all between the last break that it had seen and the new one for a new mapping, and dropped its pages. An old result, handled late, set the former back.

Only a `brk` that succeeds now moves the known break. Where a reported mapping overlaps the table, the kernel says which parts are new. That costs one more scan in that case alone.

Tests: the scripts with those ids.
