# Sockets changed in a move

A model tester found it, and another model fixed it.

**How it showed.** Replies, resets, waiting clients, datagrams, multicast groups and options vanished (move-5, move-16, report-2, 4, 10). Lockers overflowed or expired (move-7). Between hosts half an upload read as whole (report-3), and a resident lost its socket's path (move-13).

**Cause.** CRIU made new sockets from part of their state, and only established TCP connections were handed over.

**Fix.** See [the decision](../../decisions/what-a-move-carries.md). A Unix client on the old host still sees a plain end of file, since Linux resets it only if it has sent unread data.

**Test.** `move/sockets-silently-lose-data`, `move/a-move-drops-connections`, `move/sockets-and-timers-cross-hosts`, `move/a-move-takes-another-programs-socket` and the scripts of `report`.
