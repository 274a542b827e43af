# A failed backup filled its disk for good (backup-16)

**Found** by a model, testing 0ef09670. Later backups that would have fitted failed too.

**Cause.** Unlisted chunks were removed only after a success.

**Fix.** They are also removed before writing.

**Cost.** A repeat writes again what the failed backup had written.

**Tests.** The script.
