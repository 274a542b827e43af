# Podman could not find runc (use-5)

Found by a model tester, and fixed by a model.

**How it showed.** With runc only in `/usr/local/sbin`, a container started but could not be paused or stopped.

**Cause.** Podman gives those calls no `PATH`.

**Fix.** Without one, the runtime searches root's usual folders.

**Tests.** `containers/podman-cannot-stop-without-runc-in-bin.py`.
