# `apply` restarted a service away from its data (library-15)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** A database committed to the bare folder of another host.

**Cause.** The new service had no record of the mounts that the old one had used.

**Fix.** The successor inherits that record, but for the volumes that it declares itself.

**Cost.** To do without a mount takes `fatewire stop` first.

**Test.** `testing/regressions/library/apply-restarts-a-service-away-from-its-data.py`.
