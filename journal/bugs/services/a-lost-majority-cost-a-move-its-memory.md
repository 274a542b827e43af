# A lost majority cost a move its memory

The model that checked the promises found it, and another fixed it.

**How it showed.** The manual says that a moving service stays paused while the controller has no majority. But if the majority went just as the heir asked for admission, the service started again with empty memory.

**Cause.** Every admission gave up after the command deadline of 3 s. It could still commit afterwards, and so take the region for a task that had no process. An heir's mounts failed in the same way.

**Options.** The heir could ask again, but the first request might already have taken the region. The region could return to the service when an orphan ends, but then the rack would have to know for certain that the heir never ran.
So the first request goes on instead.

**Fix.** The processor blade insists on the admission of a movable service's attempt and of its mounts, for as long as their processes wait. Each sending still expires, and the request keeps its id, so it takes effect once.
The blade tells the client, which then waits without its own timeout. The heir's other calls were repeated already.

**Test.** `services/a-lost-majority-costs-a-move-its-memory`, with and without a volume. Both failed before, and then passed 30 times.
