# An evictor took a write error

Ids: gate-2. Found by a model tester at 0ef09670.

A cached write to FUSE failed, the program grew, and its `close` then succeeded. The evictor's launcher gets copies of the first 64 descriptors even with `CLOSE_RANGE_UNSHARE`. Closing a copy flushes its file, and takes an error that is told only once.

| Option | Verdict |
| --- | --- |
| Start a process with no descriptors, or drop one without a flush | Linux has no such call. |
| Start no evictor while such a file is open | A program whose output is on NFS would never be paged. |
| Hand the error to the program's next `close` or `fsync` | The gate cannot change a result, and the tracer does not see `fsync`. |
| **Notice it, and end the task** | Built |

The launcher closes its copies one by one. If one fails, a second launcher tries again. An error that lasts is still there for the program. One that has gone ends the task with that cause, so nothing is confirmed that was lost.
It costs 64 calls for each evictor, and the end itself is an open bug.

Tests: gate-2, `growing-beside-a-lasting-close-error-goes-on`, and for what is open `growing-after-a-write-error-ends-the-task`.
