# A service's `PATH` hid the mount's tools

Id: upgrade-8 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** With no `/usr/sbin` in a service's `PATH`, its new volume was not formatted, and a grown one kept its old size.

**Cause.** The mount inherits the service's environment.

**Fix.** The folders of system tools are searched after that `PATH`.

**Test.** The script.
