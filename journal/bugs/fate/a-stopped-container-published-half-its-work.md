# A stopped container published half its work (use-1)

Found by a model tester, and fixed by a model.

**How it showed.** `fatewire stop` killed a script's workers. The script went on from its `wait`, published 28 of 2,400 rows, and exited with 0.

**Cause.** Every process got SIGTERM, but the kernel spares pid 1 from a signal that it does not handle.

**Fix.** Init gets the signal first. If it is spared, it is stopped before it can act on a child's end, and killed once the others have exited.
While it has the output pipe of another child, it goes on until it is seen to reap or to handle SIGCHLD. Model testers refuted two simpler rules:
without that exception a server which logs through init blocks, and without the condition an init that polls publishes half its work.
Signalling init alone, as Podman does, would leave a server below a shell no time to save. The test is made as the signal is taken, since an init that uses `sigwait` has no handler either.

**Left.** An init that has one child's output pipe, and waits for another, can still go on.

**Tests.** `containers/a-stopped-container-publishes-half-its-work.py`, `containers/a-stop-lets-a-wrapped-server-save.py`, `containers/a-stop-blocks-a-server-that-logs-through-its-init.py`, `containers/a-helpers-end-blocks-a-server-that-logs-through-its-init.py`, `containers/a-stopped-init-that-polls-publishes-half-its-work.py`.
