# A stop takes a sidecars group down

Found by a model tester. It is open.

**How it shows.** When a container is stopped, the kernel kills any sidecar in its pid namespace. That counts as the sidecar's crash, and fails its group.

**Cause.** By reading: only a signal that the runtime was asked to send to a container excuses its death, and the sidecar's SIGKILL comes from the kernel.

**Fix.** None was built. Excusing every death that the end of the namespace causes would also hide the other container's crash, since a stop may end with SIGKILL too. That container's pager would have to tell the sidecar's.

**Test.** `testing/regressions/containers/a-stop-takes-a-sidecars-group-down.py`, which is expected to fail.
