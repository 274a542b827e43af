# `up` in a copy of a running cluster fenced the original (admin-13)

Found by a model tester, and fixed by a model.

**How it showed.** After `cp -a` of a running cluster's folder and `up` in the copy, the original's tasks failed and its volumes gave `EIO`.

**Cause.** The copy's log had the original's parts as live, with their addresses. With the same secret, its switch reached them at a higher switch epoch.

**Fix.** A one-host copy whose original is still in its place gets a new secret before any part starts. A backup that replaces its original keeps the secret.
A topology's copy is refused while its original runs on the same machine, as before.

A model later showed the same with a topology's snapshot at a new address (admin-13b). With one switch, a plain `up` was enough. `up` at a new address now asks the old one, and is refused if
its own replica answers there. A new secret cannot be used, since each host would draw its own. 
A paused replica did not answer (recover-6, found by a model). Its kernel still accepts connections, so `up` is now also refused if the old address accepts one and stays silent.
An original that is cut off at that moment, or a whole machine that is paused, cannot be told from one that is gone.

**Cost.** The original's tenant credentials and page tokens do not work in such a copy.

**Test.** `testing/regressions/operator/a-copy-of-a-running-cluster-fences-the-original.py`, `admin-13b` and `recover-6`.
