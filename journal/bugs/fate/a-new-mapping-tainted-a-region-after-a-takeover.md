# A new mapping tainted a region after a takeover (tenth-1)

Found by a model tester, and fixed by a model. It was a regression from [the fix for verify-2](a-crash-after-a-takeover-left-no-taint.md).

**How it showed.** A taintable region's blades were paused, within their class's patience, and the switch died. A task then mapped the region, sent nothing, and crashed. Its declaration waited until 20 s after the promotion, tainted the region, and failed the region's other user.

**Cause.** While a region's blades had not named its writers, the switch counted every failing task's mapping of it as written. That included mappings newer than the promotion, all of whose writes it had seen itself. `what-if` waited for the blades in the same case.

**Fix.** Both ask `Untold::may_hide_taint`, which leaves out mappings newer than the promotion.

**Test.** `testing/regressions/history/task-that-began-after-a-takeover-taints-without-a-write.py`. It covers the declaration, and not `what-if`.

**Left.** For an older mapping, the wait is the default `last_copy_grace`, whatever the class says. See [the leads](../../checks/leads-tenth.md).
