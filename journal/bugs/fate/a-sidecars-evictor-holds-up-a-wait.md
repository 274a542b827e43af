# A sidecars evictor holds up a wait (use-12)

Found by a model tester. It is open.

**How it shows.** A container's pid 1 that reaps until `ECHILD` hangs while a sidecar shares its pid namespace, and then reaps a killed child that it never made.

**Cause.** By reading at 0ef09670: It adopts the sidecar's evictor. `access/pager/src/trace/helpers/mod.rs:137` hides evictors only from their own task.

**Fix.** None was attempted.

**Test.** `testing/regressions/containers/a-sidecars-evictor-holds-up-a-wait.py`, which is expected to fail.
