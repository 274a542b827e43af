# `down` ended another host's task that dies with any copy

**Found** by a model tester: `down` exited with 0, and a task of the class `complete` on another host failed.

**Cause.** The check looked only for a last copy.

**Fix.** It also asks `what-if` about the host's memory blades, as `restart` does.

**Test.** `down-ends-another-hosts-task-that-dies-with-any-copy`.
