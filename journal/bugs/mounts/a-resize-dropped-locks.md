# A resize dropped a volume's locks

Id: cases-2 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** After `volume resize`, a second task got `LOCK_EX` while the first still wrote.

**Cause.** The controller cleared a region's locks whenever it stored the region's row.

**Fix.** It clears them only when the region goes. Old logs replay as before.

**Test.** The script.
