# A check's helper kept its service down

Found by a model tester, and fixed by a model.

**How it showed.** A check of readiness started a helper in the background. After a crash the service never started again.

**Cause.** The helper became a child of the attempt's reaper, which waits for all its descendants.

**Fix.** Each run of the check has a subreaper of its own, which kills what is left when the check or the task ends. Killing the process group would miss an agent that starts a session.
The attempt's reaper cannot kill its leftovers, since a mount that is still flushing is among them.

**Test.** `testing/regressions/services/what-a-readiness-check-starts-ends-with-it.py`.
