# Advice is lost (library-8)

Found by a model tester. It is open.

**How it shows.** An idle task can miss the advice that its region is lost, if the switch dies with the blade or hundreds of earlier pieces are unread.

**Cause.** By reading at 0ef09670: Advice is sent once (`core/switch/src/supervisor/processors.rs:273`), and not again on a new link (`:94`). A full socket drops it (`host/node/src/processor/clients.rs:363`).

**Fix.** None was attempted.

**Test.** `testing/regressions/library/advice-is-lost.py`, which is expected to fail.
