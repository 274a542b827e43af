# Any client's disconnect failed an NBD write that was over 30 s old (connect-8)

Found by a model tester, and fixed by a model.

**How it showed.** A 37 s write on a slow rack got `EIO` at 30.6 s if `nbdinfo` connected and left beside it.

**Cause.** A write that met the barrier counted its 30 s from the command's arrival, though its pages had been answered all along.

**Fix.** It counts from when the barrier began to stop the connection's writes, if that is later.

**Cost.** None. **Test.** `testing/regressions/clients/a-probe-fails-a-long-write.py`.
