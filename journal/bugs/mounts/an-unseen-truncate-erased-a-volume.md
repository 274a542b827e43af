# An unseen `truncate` erased a volume

Id: mounts-5 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** `truncate` of a `--map` file to zero succeeded and erased the volume, if `run` could not inspect the caller.

**Cause.** A call that could not be seen [passed for `O_TRUNC`](truncate-kept-a-mapped-file-s-data.md).

**Fix.** It is refused.

**Cost.** `O_TRUNC` fails with `EINVAL` in such a process too. The kernel's two requests are the same.

**Test.** The script.
