# Deleting a clone stalled both mirrors

Id: backup-18 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** Deleting one clone of 1 GiB among 2,000 stalled another tenant's volume for 23 to 30 s.

**Cause.** The store asked every relative about every page, under its one lock.

**Fix.** It asks about a whole leaf at once, and looks only once at a stored leaf that several relatives have. It frees the same slots as before.

**Test.** The script.
