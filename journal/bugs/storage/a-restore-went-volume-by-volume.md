# A restore went volume by volume (backup-10, 11, 1, 12, 3)

**Found** by a model, testing 0ef09670. An interrupted restore left an order that later replaced the live volume, and the advice to cancel it deleted that volume. A service
started on half of a restore, a waiting snapshot took the new volume's shape, a service waited for the replaced volume, and a full rack's backup did not fit.

**Cause.** Each volume was put in place by a cut of its own, which outlived the command, and a marker volume recorded the progress.

**Fix.** All volumes are filled first. One command, `PutBack`, then checks again and renames a rack's volumes. It cancels the old volumes' cuts, and moves
the services' needs. A working volume from before a cold start is deleted without a tombstone, since the log may have forgotten that it went live.

**Cost.** An interrupted restore fills all volumes again, and one that does not fit restores none.

**Tests.** The five scripts, `an-interrupted-backup-or-restore-can-be-repeated.py`, and `tests/control_state/restores.rs`.
