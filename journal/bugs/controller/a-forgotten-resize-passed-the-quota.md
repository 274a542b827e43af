# A forgotten resize passed the quota (control-7)

**Found** by a model, testing 0ef09670. The task kept its larger cap, and was charged the old one.

**Cause.** A cap has no row, so the log seemed whole.

**Fix.** `Resize` raises the version, and the blade fails a task whose last one the log lacks.

**Cost.** An automatic cap's forgotten growth is charged only at its next change.

**Tests.** The script.
