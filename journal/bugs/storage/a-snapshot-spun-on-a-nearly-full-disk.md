# A snapshot spun on a nearly full disk

Id: backup-14 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** The snapshot never ended, and its order cost about 400 commits a second.

**Cause.** A blade that lacked the room to clone gave the same answer as to a passing fault, so the switch tried again at once.

**Fix.** The blade takes a checkpoint, which frees the room kept for its changed index. If the clone still does not fit it says so, and the snapshot is refused.

**Test.** The script.
