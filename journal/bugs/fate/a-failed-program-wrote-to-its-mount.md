# A failed program wrote to its mount (fate-7, fate-2, mounts-7)

Found by a model tester, and fixed by a model.

**How it showed.** A program that had been declared dead saved its state at SIGTERM, and that replaced its successor's file.

**Cause.** A failed program was thawed for its `grace`. A mount is another task, and ext4 cannot refuse one process's descriptors or mappings.

**Fix.** A program that has a `--volume`, or has had any mount's note, gets SIGKILL as its notice. One that has failed answers a note with no, and its `open` is refused.
A note waits while the task is held or has no lease. Shutting a `--volume` down before the thaw would have kept the grace, but does nothing for a shared mount.

**Cost.** A mount's users lose their grace. Each `run` has one more socket, whose thread starts at the first note.

**Left.** Calls that open nothing, such as `rename`, are not seen by the mount. Checking their paths would stop every such call of every program with a grace, and a second thread could still change the path.
A program whose whole host was frozen runs for a moment before its pager does. A `run` in another network namespace than the mount gets no note.

**Tests.** `deaths/a-returning-program-overwrites-its-successor.py`, `deaths/a-failed-program-commits-to-its-volume.py`, `mounts/a-failed-task-still-commits-to-its-volume.py`.
