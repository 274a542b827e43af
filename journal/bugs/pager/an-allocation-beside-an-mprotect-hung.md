# An allocation beside an `mprotect` hung

Id: paged-2. A model tester found it at 27a980e6. Through the gate, a process got no evictor, and stopped silently at its cap.

**Cause.** The thread that was borrowed to start the evictor gave up if another owned the address space by then, and left it to a later memory call that never came.

**Fix.** It waits for the owner, whatever call that is in.

**Test.** `paged/an-allocation-beside-an-mprotect-hangs.py`.
