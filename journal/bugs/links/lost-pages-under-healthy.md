# Tasks hung behind a small MTU while `status` said `healthy` (links-3)

Found by a model tester, and fixed by a model.

**How it showed.** Large packets missed a processor's host. Its program stood still and its export gave `EIO`, and nothing said why.

**Cause.** The switch's trials of that processor failed, but did not enter its diagnosis.

**Fix.** After 4 s the diagnosis names the processor, so the rack is degraded. The tasks still wait until the fault ends.

**Cost.** None.

**Test.** `links/a-processor-behind-a-small-mtu-hangs-under-healthy.py`.
