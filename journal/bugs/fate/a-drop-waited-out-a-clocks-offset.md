# A drop waited out a clock's offset (library-11)

Found by a model tester, and fixed by a model.

**How it showed.** In a time namespace whose clock was 20 s behind, dropping a failed task took 20 s.

**Cause.** Its turn to exit is on the processor blade's clock.

**Fix.** The task converts it, by the two clocks' readings at its admission.

**Tests.** `library/a-drop-waits-out-a-clocks-offset.py`.
