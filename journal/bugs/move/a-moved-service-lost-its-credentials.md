# A moved service lost its credentials

A model tester found it, and another model fixed it.

**How it showed.** It could never use the cluster again (use-5).

**Cause.** Its environment named the first attempt's file.

**Fix.** A movable service's two variables lead through its namespace's init, as `/proc/1/cwd` and `/proc/1/fd/0`.

**Test.** `use/a-moved-service-loses-its-credentials`.
