# A stop takes a sidecars group down

Found by a model tester. It is open.

**How it shows.** When a container is stopped, the kernel kills any sidecar in its pid namespace. That counts as the sidecar's crash, and fails its group.

**Cause.** Not established.

**Fix.** None was attempted.

**Test.** `testing/regressions/containers/a-stop-takes-a-sidecars-group-down.py`, which is expected to fail.
