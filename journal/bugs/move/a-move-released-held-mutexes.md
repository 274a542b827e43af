# A move released held mutexes

A model tester found it, and another model fixed it.

**How it showed.** A robust mutex in a mapped file went to a second thread (move-15).

**Cause.** The source's death marked it as abandoned.

**Fix.** Each thread's robust list is cleared once nothing can refuse the move. If the heir then fails too, such a mutex stays locked, as after a host's crash.

**Test.** `move/a-move-releases-a-held-mutex`.
