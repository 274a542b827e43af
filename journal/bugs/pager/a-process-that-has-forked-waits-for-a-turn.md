# A process that has forked waits for a turn (gate-7)

Found by a model tester.

**How it shows.** A process that forked while it was small waits 19 s for a turn, with no message.

**Cause.** By reading at 0ef09670: `paging/fault/turns.rs:191` goes by `family`, which only a paged process's fork sets.

**Fix.** When a small process is paged, `/proc` says whether it has a child or has waited for one. That counts children of `vfork` too, and those from before an exec, so a wrapper script's compiler may take no turns.
I first recorded the fork where the tracer handles it, but the gate lets a small process's forks pass unseen.

**Test.** `testing/regressions/gate/a-process-that-has-forked-waits-for-a-turn.py`.
