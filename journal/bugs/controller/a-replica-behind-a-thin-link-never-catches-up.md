# A replica behind a thin link never catches up (control-12)

Found by a model tester.

**How it shows.** A replica behind a link of 20 Mbit/s never catches up with a log of 12 MB. It was sent 150 MB in a minute, and says only "is catching up".

**Cause.** By reading at 0ef09670: The log travels in one frame (`host/controller/src/raft/log.rs:64`), and the link is closed if no whole frame comes for 3 s (`front.rs:272`).

**Fix.** A batch of entries ends at 256 KiB, and a log or snapshot travels in pieces of that size, each a call of its own (`raft/parcels.rs`). The replica now catches up after 15 MB were sent.
Smaller batches alone would have left the snapshot in one frame. Longer timeouts would have delayed the heartbeats behind it, and the discovery of a dead link. A transfer that breaks still begins again.

**Test.** `testing/regressions/controller/a-replica-behind-a-thin-link-never-catches-up.py`.
