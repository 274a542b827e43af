# A late close freed the next holder's lock

Id: mounts-4 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** With no fault, a counter in a `--map` file that was changed under `flock` lost about one addition in 3,000.

**Cause.** The kernel reports a file's last close after `close` has returned, and the next `open` can get the same lock owner. The new file was listed
for that owner only when the clerk came to its request, so the late release freed the owner's locks behind it.

**Fix.** A file is listed as its request arrives, and every job is queued while the list is locked. That covers open file description locks too.

**Test.** The script.
