# A stopped container published half its work (use-1)

Found by a model tester, and fixed by a model.

**How it showed.** `fatewire stop` killed a script's workers. The script went on from its `wait`, published 28 of 2,400 rows, and exited with 0.

**Cause.** Every process got SIGTERM, but the kernel spares pid 1 from a signal that it does not handle.

**Fix.** Init gets the signal first. If it is spared, it is stopped before it can act on a child's end, and killed once the others have exited.
That is when it reaps one, handles SIGCHLD, or a child with a pipe of its own for output exits. Earlier versions stopped it at once, and then at any child's end.
Model testers showed that a server which logs through it then blocks.
Signalling init alone, as Podman does, would leave a server below a shell no time to save. The test is made as the signal is taken, since an init that uses `sigwait` has no handler either.

**Left.** An init that only later polls for a dead child goes on until the last has exited.

**Tests.** `containers/a-stopped-container-publishes-half-its-work.py`, `containers/a-stop-lets-a-wrapped-server-save.py`, `containers/a-stop-blocks-a-server-that-logs-through-its-init.py`, `containers/a-helpers-end-blocks-a-server-that-logs-through-its-init.py`.
