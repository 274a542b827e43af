# A short disk erased logs

Found by a model's review, and fixed by a model.

**Cause.** To keep [the controller's room](a-tenants-output-ended-the-controller.md), a log that grew on a short disk was cut to 16 KiB. One line could so erase 16 MiB of output, just when it was needed.

**Fix.** Such a log stops growing, and keeps as much as it has. The reserve is as safe as before, since logs still take no more of it than 16 KiB each.

**Cost.** Busy logs no longer give room back when something else fills the disk.

**Test.** `testing/regressions/services/a-log-keeps-its-size-on-a-nearly-full-disk.py`.
