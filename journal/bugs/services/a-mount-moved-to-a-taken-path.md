# A mount moved to a host where its path was taken (library-14)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** Its service was still down 35 s after the host's return.

**Cause.** The refuge was the first host by name.

**Fix.** A host on which a restarting mount has the path of one of the dead host's mounts is no refuge. A path that something else has taken is still not seen.

**Test.** `testing/regressions/library/a-mount-is-stranded-where-its-path-is-taken.py`.
