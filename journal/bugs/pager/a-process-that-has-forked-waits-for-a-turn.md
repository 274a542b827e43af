# A process that has forked waits for a turn (gate-7)

Found by a model tester. It is open.

**How it shows.** A process that forked while it was small waits 19 s for a turn, with no message.

**Cause.** By reading at 0ef09670: `paging/fault/turns.rs:191` goes by `family`, which only a paged process's fork sets.

**Fix.** None was attempted.

**Test.** `testing/regressions/gate/a-process-that-has-forked-waits-for-a-turn.py`, which is expected to fail.
