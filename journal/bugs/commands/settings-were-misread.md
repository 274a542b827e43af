# A key below `[tables]` was ignored, and bits were read as bytes (library-9)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** Blades of "1GiB" took a region of 500 GiB, and "80Mb/s" copied eight times as fast.

**Cause.** The table sizes allowed unknown keys, and the specification had its own parser for sizes.

**Fix.** Both are refused with their cause, as is a table of over 2²⁶ rows.

**Test.** `testing/regressions/library/keys-below-tables-are-ignored.py`.
