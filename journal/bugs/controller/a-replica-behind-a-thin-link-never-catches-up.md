# A replica behind a thin link never catches up (control-12)

Found by a model tester. It is open.

**How it shows.** A replica behind a link of 20 Mbit/s never catches up with a log of 12 MB. It was sent 150 MB in a minute, and says only "is catching up".

**Cause.** By reading at 0ef09670: The log travels in one frame (`host/controller/src/raft/log.rs:64`), and the link is closed if no whole frame comes for 3 s (`front.rs:272`).

**Fix.** None was attempted.

**Test.** `testing/regressions/controller/a-replica-behind-a-thin-link-never-catches-up.py`, which is expected to fail.
