# A stopped container published half its work (use-1)

Found by a model tester, and fixed by a model.

**How it showed.** `fatewire stop` killed a script's workers. The script went on from its `wait`, published 28 of 2,400 rows, and exited with 0.

**Cause.** Every process got SIGTERM, but the kernel spares pid 1 from a signal that it does not handle.

**Fix.** Init gets the signal first. If it is spared, it is stopped before it can act on a child's end, and killed once the others have exited.
Model testers refuted three other rules. If it is stopped at once, a server that logs through it blocks. If it goes on until it reaps, or
while it has another child's output pipe, an init that polls publishes half its work.
Signalling init alone, as Podman does, would leave a server below a shell no time to save. The test is made as the signal is taken, since an init that uses `sigwait` has no handler either.

**Left.** Once a helper has ended, a server that logs more than a pipe holds through such an init blocks, and is killed at the timeout. The last release let it save.
That kill is reported, whereas half a result passes for whole.

**Tests.** `containers/a-stopped-container-publishes-half-its-work.py`, `containers/a-stop-lets-a-wrapped-server-save.py`, `containers/a-stop-blocks-a-server-that-logs-through-its-init.py`, `containers/a-helpers-end-blocks-a-server-that-logs-through-its-init.py`, `containers/a-stopped-init-that-polls-publishes-half-its-work.py`, `containers/a-stopped-init-that-reads-a-helper-publishes-half-its-work.py`.
