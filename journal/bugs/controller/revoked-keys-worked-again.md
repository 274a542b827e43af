# Revoked keys worked again (backup-8, control-4)

**Found** by a model, testing 0ef09670. They worked after a restore with the same secret, and after an old log even a new `--revoke` left some working.

**Cause.** Backups had no generations, and a revocation counted on from the log's number.

**Fix.** Backups save the generations. A new one is at least the Unix time in milliseconds. Random generations that must match exactly were rejected:
they have no order for a restore to merge by, and a replica that lags would refuse a new key.

**Cost.** It relies on the clock after a log has gone back. `revocations` in `tenant list --json` became `generation`.

**Tests.** Both scripts.
