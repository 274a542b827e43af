# A frozen or damaged file system kept its service down

A model found both, and a model fixed them.

**How it showed.** A service failed between its hook's `fsfreeze -f` and `-u`, and never started again. Another met an ext4 error, and stayed on a read-only volume while its rack was `healthy`.

**Cause.** A writer waits in a frozen file system where no signal reaches it, even after a shutdown, and a service's next start waits for its old processes. Nothing looked at ext4's errors.

**Fix.** Whoever shuts a file system down also thaws it. So does `run`, for the volumes that it uses, if its killed program is still there after 200 ms. A mount reads `errors_count` in sysfs, which never waits for the device,
and fails once that is not zero. The next mount runs `e2fsck -p` if the superblock records an error, and refuses what that cannot repair, since `-y` may drop files.

**Cost.** A failed task that is slow to die can end another's freeze of the same mount. A snapshot is of one moment without any.

**Tests.** `mounts/a-service-that-fails-while-frozen-restarts.py` and `mounts/a-damaged-file-system-fails-its-service.py`.
