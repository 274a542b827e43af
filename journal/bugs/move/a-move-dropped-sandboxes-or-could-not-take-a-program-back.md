# A move dropped sandboxes, or could not take a program back

A model tester found it, and another model fixed it.

**How it showed.** Landlock, seals, affinity and timer slack were gone (report-11). A program without capabilities or free descriptors restarted empty (move-6).

**Cause.** Whatever no list named was allowed.

**Fix.** Descriptors and the flags of mappings must be of known kinds. Each thread is made to call `kcmp` on the pager, which fails under Landlock and without capabilities. Affinity, slack and the priority for I/O are carried.

**Test.** `report/a-move-frees-a-program-from-its-sandbox`, `move/a-move-that-must-fail-is-not-refused`.
