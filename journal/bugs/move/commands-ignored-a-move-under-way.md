# Commands ignored a move under way

A model tester found it, and another model fixed it.

**How it showed.** `stop`, `apply` and `down` exited with 0 though the program got no SIGTERM, and a new `local` restarted it empty (move-2, move-10).

**Cause.** Between the source's end and the heir's start the service was not leaving and had no task.

**Fix.** They wait for the heir. The source's end has a recorded cause, so a `stop` that still falls in between exits with 1. `down` waits for at most 20 s, and does not report a move that began after that wait. We first had the heir repeat a stop that came early, which was needless.

**Test.** `move/a-stop-in-a-move-kills-silently`, `move/apply-during-a-move-empties-the-service`.
