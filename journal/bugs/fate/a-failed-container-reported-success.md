# A failed container reported success (use-2)

Found by a model tester, and fixed by a model.

**How it showed.** Under a class whose signal is SIGTERM, a container that had failed exited with 0.

**Cause.** Its manager reaps init itself, so nothing stood in for `run`'s 123.

**Fix.** After the notice, the tracer makes init's exit give 128 plus the class's signal.

**Left.** A container that exits before the notice keeps its status. Holding its exit until the rack has recorded the end would make every container's exit, and `podman stop`, need a majority.

**Tests.** `containers/a-failed-container-reports-success.py`.
