# A write proves that its client is there

Written by a model.

**The problem.** Over TCP a hang-up queues behind unsent data, so an export cannot tell a connection that its client has left from a live one. [We had argued](fencing-an-export.md#what-has-no-fix) that this has no fix.

**The rule.** A write may replace another connection's bytes only if its own connection was still open after that other write had arrived. A closed socket answers data with a reset, so an acknowledgement
of bytes that were sent later shows that. On a busy connection the ordinary replies do. Otherwise the export sends the first bytes of the next reply early.

The earlier argument was that the client can close just after such a probe. That is harmless once the write has taken its place first: whatever the client then writes elsewhere queues behind it.

| Option | Verdict |
| --- | --- |
| Suspect a connection 50 ms after its last reply, or read a whole write before starting it | Not built. With several writes queued, the hang-up stays hidden for less than any such time. |
| Probe before every write | Not built. A round trip for each, and a reply has only four bytes that are known in advance. |
| A hashed table of each page's last writer | Not built. Clients that write side by side, as `nbdcopy` does, would collide in most commands. |
| **Exact ranges, of which the older half is forgotten at 32,768** | Built. A forgotten range counts as written by another, at the latest forgotten time. |
| Hold a command's whole range from its header on | Not built. A client that is cut off in mid-write would block its own next connection. Only what is buffered is claimed. |

A probe is two segments of one byte, since Linux delays the acknowledgement of one by 40 ms. A write that is not acknowledged within a second gives its place up.

**The cost.** Each write over TCP takes a lock and updates a map. One that follows another connection's to the same bytes is read whole, and waits a round trip and about a millisecond. Unix sockets show a hang-up at once, and pay nothing.

These are three alternating runs of checked builds over loopback, on four cores of a busy machine. fio had four connections, each 16 deep, that all wrote the same 256 MiB. The newer build had other fixes too.

| Load | Before | After |
| --- | --- | --- |
| Two connections write one page in turn, median | 0.05 to 0.08 ms | 1.24 to 1.26 ms |
| Two connections write a page each, median | 0.07 to 0.09 ms | 0.06 to 0.09 ms |
| Random 4 KiB, thousands a second | 142 to 163 | 106 to 123 |
| The same with Zipf 1.1 | 148 to 202 | 126 to 133 |
| Random 1 MiB, MiB a second | 1,645 to 2,382 | 1,150 to 1,288 |

**What is left.** A proxy acknowledges for its client. A client that sends a disconnect command behind a long write, and goes on elsewhere without waiting for the close, has asked for that write to land.
The older guesses stay for those cases, and for a client that moves to another export. `--exclusive` is exact for all three.
