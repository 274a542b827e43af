# `fsync` succeeded on a tainted region

Found by a model tester, and fixed by a model.

**How it showed.** A task that outlived a taint got errors from reads of its `--map` file, but success from `fsync`. It had been taken for a race.

**Cause.** `Port::flush` sent nothing for a region, nor for a mapping without extents.

**Fix.** It sends a flush to every extent. The switch checks that like any request, and records no touch. A probe would have counted as a read, and so widened the task's domain.

**Cost.** One round trip for each `fsync` or synchronous write on a region.

**Test.** `testing/regressions/fate/fsync-fails-on-a-tainted-region.py`.
