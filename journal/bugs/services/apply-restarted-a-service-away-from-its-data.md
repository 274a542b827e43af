# `apply` restarted a service away from its data (library-15)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** A database committed to the bare folder of another host.

**Cause.** The new service had no record of the mounts that the old one had used.

**Fix.** The successor inherits that record, but for the volumes that it declares itself.

**Cost.** To do without a mount takes `fatewire stop` first.

**Test.** `testing/regressions/library/apply-restarts-a-service-away-from-its-data.py`.

**Later.** Once `stop` refused a mount with users, that record kept a mount in place for a service whose file had moved it elsewhere. Dropping the whole record at each `apply` would let a service that opens its files
only now and then write beneath a stopped mount. So only a mount that held the old working folder, and does not hold the new one, is *unproven*. The service starts beside it, depends on it from its first `open`,
and forgets it if it is stopped before that. A mount that only the arguments named stays in the record, since the controller cannot read those. `services/a-service-that-has-left-a-mount-blocks-its-stop.py` tests it.
