# A stop published half a library job's work (library-3)

Found by a model tester, and fixed by a model.

**How it showed.** A library task of class `tainted` was stopped half way. It was recorded as exited with 0, and the next stage read its output.

**Cause.** The processor closed it with the status 0.

**Fix.** Under `fails_on = "error"` it fails, like a program that is killed during a stop.

**Cost.** `stop` exits with 1 for such a task, and its domain fails.

**Tests.** `library/a-shutdown-publishes-half-a-library-jobs-work.py`.
