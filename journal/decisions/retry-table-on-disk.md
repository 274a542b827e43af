# A volume's retry table on disk

## The problem

A retry table tells a mirror group which resent writes it has already applied. A volume kept its table only in memory: in the switch
and in each storage blade. A review of the code counted three mechanisms that stood in for a durable one:

- The switch kept its own table through a restart of every disk, and took back the records of writes that the disks had lost.
- A blade that stopped cleanly wrote its tables to a separate file ([a blade's will](a-blades-will.md)).
- If neither was left, the new table began with a *gap*, and a resent write that might lie in it failed ([marks](marks.md)). That needed a
  generation for each extent in shared memory, a second meaning for `Status::Outdated`, and an exception to promise 3.

## Options

| Option | Result |
| --- | --- |
| Keep the gap | A task that lost nothing could still get `Broken` for a write. |
| **A: commit each write together with its retry record** | Chosen. A copy at any position has the table for that position. |
| B: do A, and also sync before every acknowledgement | No crash could lose an acknowledged write, so watermarks and the flush at a task's end could go too. Bulk writes were 3.6 times as slow as before. |

B was A (b97f6ac) with one more statement in the blade's `server.rs`: `visit.sync = true` beside `visit.applied = true`. That gives one group
commit for each turn of a lane. It was measured and never committed. A version that syncs on another thread would do better, and was not built.

`testing/bench/bench-volumes`, three alternating runs of each. The 32-core machine was shared, with a load average of 26 to 55, so only B's bulk
writes differ by more than the noise. "Before" is f19d4a7.

| | Before | A | B |
| --- | --- | --- | --- |
| Sequential write, MiB/s | 394; 623; 447 | 297; 557; 525 | 144; 125; 125 |
| Flushed writes a second, 64 in flight | 16,800; 19,100; 16,500 | 21,300; 27,200; 11,300 | 16,200; 13,800; 10,600 |
| The same, 1 in flight | 1,450; 2,270; 1,950 | 1,120; 2,490; 2,320 | 1,670; 1,840; 1,840 |

The store alone (`examples/speed.rs`) was as noisy. Over seven runs, overwriting gave 591 to 992 MiB/s before and 585 to 862 after, with medians
of 881 and 737. A lone flushed writer gave 329 to 4,033 a second before and 664 to 5,453 after. So we counted the work, which does not depend on the load:

| | Before | A |
| --- | --- | --- |
| MiB written for 2,048 MiB of overwrites, checkpoints included | 2,074 | 2,104 |
| Write calls for the same | 2,217 | 2,248 |
| Processor seconds for the same, two runs | 0.79; 0.75 | 1.01; 0.93 |
| Write calls for each flushed write | 3.0 | 3.0 |

That is 1.4% more bytes, and about 0.4 µs more for each page. On a quiet machine, in three alternating runs of `testing/bench/bench-volumes`, 6ad22e0 and 8caf0df
did 25,810 (25,746–28,534) and 27,482 (23,455–27,494) flushed writes a second from 64 writers, and 2,302 (1,964–2,412) and 2,350 (2,149–2,366) from one.
Bulk writes ran at 625 (561–671) and 589 (444–607) MiB/s.

## The design

- **A retry record is one more kind of change in a journal record.** Format 2 only appends variants and one section of the root, so the same
  code reads format 1, and the checkpoint that ends every recovery is the migration.
- **Each table has slots of its own.** The root is rewritten whole at every checkpoint, and a full table is 40 MB. With tables in the root, every checkpoint
  would have paid for every idle volume. A table that a copy adopts from its mirror goes to slots too, because it can be larger than the journal.
- **A table that cannot be read invalidates its copy,** which is then rebuilt. Serving without it could apply a write twice.
- **The clean-shutdown record is a commit, and the next commit clears it.** It needs no position of its own and no file, and it now
  survives a start of the blade that fails before it serves.
- **A migrated copy starts with an empty table.** The upgrade also changes the protocol's version, so no task is left that could resend a write.
- **The switch asks for watermarks on each processor's existing link.** A processor opens that link only after its ports have left the old switch, which
  is the condition that the separate connection used to check.

## What we got wrong

- We expected to remove the watermark that a port notes when a request begins. Merging two replies that arrive out of order still needs it.
- We thought that one rule existed only because the switch's table lacked an earlier switch's writes: a disk with writes beyond what this switch sequenced
  fails the volume's tasks. Its knock-out did stop failing. But such a disk can also hold a dead task's write that readers have seen to be absent, so the
  rule stays, with a scenario for that reason.
- Clean-shutdown records now matter much less. Without them only one scenario fails, because the watermarks and the stored table cover the rest. They
  still spare tasks when a watermark is unavailable, or when the disks have diverged.
