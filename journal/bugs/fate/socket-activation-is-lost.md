# Socket activation was lost (use-8)

Found by a model tester.

**How it showed.** Socket activation failed under `fatewire run`, and under `fatewire-runc` without a manager, because `LISTEN_PID` named the pager.

**Cause.** The pager starts the program as its child, and a program takes the sockets only if that variable has its own id.

**Fix.** If the variable has the id with which `fatewire` started, the child puts its own there before its exec. It also drops `LISTEN_PIDFDID`, which would contradict that.

**Test.** `testing/regressions/containers/socket-activation-is-lost.py`. It does not try the runtime's `create`.
