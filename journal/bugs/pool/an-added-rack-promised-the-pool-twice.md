# An added rack promised the pool twice (pool-4)

Found by a model tester, and fixed by a model.

**How it showed.** Floors of 270 MiB were admitted to a pool of 200.

**Cause.** `up` told the racks their parts only when the pool's size changed.

**Fix.** It does so whenever a rack's part changes, and refuses new blades if the floors would then not fit.

**Cost.** None.

**Tests.** `pool/an-added-rack-promises-the-pool-twice.py`.
