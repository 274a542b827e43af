# A moved service met a taken port, and was forgotten (library-1)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** A drain, a death or `up` put two replicas with one port on one host. One exited, which counted as clean.

**Cause.** Placement ignored declared ports.

**Fix.** Placement prefers a host where the port is free, and a move to a host where it is taken is refused. A restart that exits with an error beside a rival for its port counts as failed. A hard rule was rejected, since replicas may share a port with `SO_REUSEPORT`.

**Test.** `testing/regressions/library/a-drain-deletes-a-service-whose-port-is-taken.py`.
