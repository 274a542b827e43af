# A stop excused an earlier error (fate-6)

Found by a model tester, and fixed by a model.

**How it showed.** A job of class `tainted` exited with 2, and stayed `running` while its volume's cache was written. A `stop` in that time made the end clean.

**Cause.** The pager judged the first process's end at once only if others lived on. Otherwise the processor judged it at the `close`, by the requests that it had by then.

**Fix.** The pager judges every end as it happens, and the processor no longer excuses an error that it reports.
`run` still waits for its volumes afterwards. A first version left after 3 s, as after a crash, and a model tester saw that the next job would find its volume busy.

**Tests.** `deaths/a-stop-excuses-an-earlier-error.py`, `deaths/a-job-that-ends-with-an-error-leaves-its-volume-busy.py`.
