# A second move was refused for an inner connection

A model tester found it within an hour of [the change](../../decisions/what-a-move-carries.md) that caused it, and that change's author fixed it.

**How it showed.** A service whose processes talk over its own Unix listener moved once. Then CRIU refused it for an external socket.

**Cause.** A connection counted as the service's own by `SO_PEERCRED`, which names whoever called `listen`. After a move that is the pager. We had seen that the two ends could be judged differently, and wrongly took it for rare.

**Fix.** The kernel is asked for the peer's inode, and both ends go the same way.

**Test.** `move/a-second-move-is-refused-for-an-inner-connection`.
