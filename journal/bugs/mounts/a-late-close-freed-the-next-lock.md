# A late close freed the next holder's lock

Id: mounts-4 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** With no fault, a counter in a `--map` file that was changed under `flock` lost about one addition in 3,000.

**Cause.** The kernel reports a file's last close after `close` has returned, and the next `open` can get the same lock owner. The new file was listed
for that owner only when the clerk came to its request, so the late release freed the owner's locks behind it.

**Fix.** The clerk records through which open file each range was locked last, and a release frees only that file's ranges, in the clerk's order.
A first fix only listed the new file sooner. A tester saw that it left the closed file's description locks on other ranges with the new one.

**Tests.** The script, `mounts/a-closed-files-lock-passes-to-the-next-open.py`, and `fuse::locks::tests`.
