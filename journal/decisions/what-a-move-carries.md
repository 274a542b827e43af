# What a move carries

Written by a model. It changes parts of [the first design](moving-a-service.md).

**The problem.** Testers wrote about 35 scripts in which a move changed something that the program could see. No page was wrong. Nearly all came from files that CRIU makes anew with part of their state, and from a survey that allowed whatever it did not name.

| Option | Verdict |
| --- | --- |
| Mend each of CRIU's objects after the restore | Dropped on paper. CRIU refuses a Unix connection to another program, and unlinks a listener's path, before anything can be mended. |
| Within one host, hand the live process to the new blade | Not built. The process cannot leave its pid namespace, whose init and pager are the old blade's children, and moves between hosts would need all of the rest anyway. It would keep the clocks of processor time, and survive a replaced file. |
| Hand over every open file within one host | Dropped on paper. A lost locker, or an heir on another host, would then cost the memory. |
| **The pager takes sockets, eventfds, timerfds and epoll instances out of the parked program** | Chosen. Each has a description from which it can be made again. Within one network the sockets themselves go too, and win over that. |

CRIU keeps files, pipes, signalfds, pidfds, netlink sockets and Unix connections whose two ends it has. Any other kind is refused by name.

**Options of sockets.** About 130 are read and compared with a new socket's. The source sets those that differ on that new socket and reads them back, and so does the heir. Multicast groups, filters and keys cannot be read back, but all are charged to the socket's option memory, so that refuses them between hosts.
Timers, counters and watches are not read back from the heir.

**Lockers.** The sockets wait in the queue of one socket, so the kernel's bound on datagrams no longer applies. Both blades keep that one. They keep it for 30 s from the source's exit, which comes only after the commit, so a stalled controller does not count.

**The pause,** in a checked build on four shared cores of a machine with a load near 60. Node paused for 190 to 1,457 ms in 20 moves between namespaces, with a median near 300, and Go for 122 to 264 ms. We took no figure from before on that machine.
The new work is about three injected calls for each thread, and two to four for each socket.
