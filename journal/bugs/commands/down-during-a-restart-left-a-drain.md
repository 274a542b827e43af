# `down` during `restart` left a part drained (services-2)

A model tester saw it once. A model reproduced and fixed it.

**How it showed.** After the next `up`, the processor blade that was being restarted took no tasks.

**Cause.** `restart` frees the folder's lock before it undrains. `down` took the lock and stopped the controller.

**Fix.** `down` waits for the maintenance lock, unless it is forced. `restart` can still lose its controller to a forced `down`, a stopped service or
another host. Its error then says which part to undrain.

**Cost.** `down` waits for the whole of a `restart --all`, and says so. **Test.** `testing/regressions/operator/down-during-restart-leaves-a-drain.py`.
