# A slow crash let its group end cleanly (fate-5)

Found by a model tester, and fixed by a model.

**How it showed.** A library task with a spill file of 2 GiB was killed. Its group mate saw the pipe end, and ended cleanly on half of its input.

**Cause.** An exiting process releases its newest files first, so its connection ended only after the spill file was freed. Until then heartbeats vouched for it.

**Fix.** A task in a group holds a POSIX lock on its control page's file. The kernel drops that while it goes through the descriptors, and puts off every release until afterwards.
Each heartbeat tests the lock. A robust mutex would have needed a thread in the library, and reading `/proc` costs ten times as much.

**Cost.** One descriptor for such a task, and one `fcntl` at each heartbeat.

**Tests.** `deaths/a-slow-crash-lets-its-group-end-clean.py`.
