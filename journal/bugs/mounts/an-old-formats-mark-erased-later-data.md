# An old format's mark erased later data

Id: mounts-2 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** A mount died in its first format, and the volume was then used as a raw disk. A later mount formatted it, and all its flushed pages were gone.

**Cause.** The mark in the first 41 bytes alone decided.

**Fix.** The format writes in batches of 1 MiB. Before each, the first block gets the digests of that batch, and the sum of all earlier ones. The next mount formats again only if those account for every block that holds data.

**Cost.** Two flushes for each MiB of a new file system's metadata. A format that an earlier release left unfinished is refused, and so is one whose repeat was killed while it cleared the volume. Neither holds any file.

**Test.** The script, and `format::tests`, which cuts a format off at each step.
