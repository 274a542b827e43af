# An error was taken for a death, or for no ledger (ops-6, R9)

Found by a model tester, and fixed by a model.

**How it showed.** A blade without descriptors freed another's entries, and a pool of 128 MiB granted 230. By reading, a blade that met a ledger of another size made a second pool.

**Cause.** Every error from `/proc`, and from mapping the ledger, was taken for absence.

**Fix.** Only `ENOENT` and `ESRCH` prove an end. An arbiter that cannot read the host's memory keeps its last figures. The ledger has a version, and a blade that cannot share the running one does not start.

**Cost.** None. The layout is unchanged, and is version 0.

**Tests.** `ops/a-blade-without-descriptors-frees-anothers-loans.py`, and the tests in `ledger.rs`.
