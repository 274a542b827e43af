# Borrowing changed a call's result

Ids: gate-3, gate-9. Found by a model tester at 0ef09670.

A small process's synchronous write at 64 TiB failed with `EIO`, was made again, and succeeded. Its direct `open` on FUSE failed with `EINTR`.

Both calls make the process paged, and run with the borrowing's interrupt pending. Any `EIO` was taken for a missing page behind `/proc/PID/mem`, and `EINTR` was passed on.

A call is now repeated after `EIO` only on that file, and always after `EINTR`.

Tests: the scripts with those ids.
