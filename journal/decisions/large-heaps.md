# A large heap must not delay its own fate

**How it showed.** A program with 8 GiB was declared dead 0.3 to 0.55 s after it was killed, and its group was served meanwhile. At 100 GiB a discard stalled other threads for 7 s,
and at 256 GiB a fork stalled them for 3.4 s. The pager also took 32 bytes for each page, beside the kernel's 8.

All of these walked every page under the table's lock, and then changed a slot's count of references under the lock that all faults and evictions share.

## Who holds a reference

| Option | Why it lost or won |
| --- | --- |
| The same walk, in pieces, on another thread | It suits a discard. A fork must count every slot before either side evicts, so eviction would wait for the whole walk. |
| Atomic counts outside the lock | It shortens the stall and keeps the walk. |
| Share only the chunks that have no local page | With a quarter of a heap local and scattered, no chunk qualifies. |
| **A chunk of 512 entries holds the references, however many tables share it** | A fork adds one count to each chunk, and a discard detaches it. Most children exec before they have copied many. |

The first three were argued, not built.

A table copies a shared chunk at its first change. It cannot count the copy's slots then, since its caller may hold their lock. So it keeps the original until it is unlocked, which makes
that look shared to the others too. A slot is overwritten in place only for a page that was claimed under an earlier lock, and an assertion says so.

Detached chunks go to a thread that lives while there are any. A reclaimer that is about to grow the region frees them first, or memory that was just freed would count against the quota.

Each chunk also counts its pages by state. So a discard finds the pages that are local or on their way without a walk, and the clock's hand skips chunks that have none.

## A wrong guess

With the slots out of the way, a crash of 8 GiB was still declared after 0.11 s. A profile found two more walks, both the kernel's.

- The pager closed the userfaultfd while the evictor still had the address space. The kernel then cleared every marker on the pager's first thread, which also became the last user and freed the memory.
  The descriptor now closes behind the chunks.
- A traced process waited for its evictor to go, and so freed its own memory before its status could be read. That order is for a parent that expects its child's locks to be gone. Only the pager
  waits for the first process, so when that fails its evictor goes last.

## Bytes for each page

| | Before | A chunk with local pages | One without |
| --- | --- | --- | --- |
| Entry | 16 | 12 | About 1 |
| Digest and references, if the page has a slot | 16 | 14 | 14 |
| The kernel's table | 8 | 8 | 8 |

A chunk is packed into runs when its last local page leaves, and loses nothing, so no policy changes. One whose slots are scattered stays whole.

A digest of 8 bytes was rejected. It decides whether a page is written at all, and a fleet compares 10^15 of them a year. The kernel's tables hold the markers that make `pagemap` truthful, so they stay too.

## Figures

These are single runs of `testing/bench/bench-large-heap.py`, with 512 MiB local, on four cores of an overloaded machine. The new build had assertions and little optimisation, and the old one was a release build.

| | Before, 4 GiB | After, 8 GiB |
| --- | --- | --- |
| From a kill to its declaration | 157 ms | 5 to 6 ms, at 6 GiB, traced or not |
| Another thread's stall at a discard | 169 ms | 7 ms |
| At an unmap | 278 ms | 144 ms |
| At a fork | 34 ms | 17 ms |
| The pager's own memory | 39 MiB | 39 MiB |

**Left.** An unmap now stalls other threads for as long as the kernel takes over it, because that refuses every fill until the call's event has been read. Discarding a large range before it is unmapped would end that,
and needs a stop at `munmap`. A container's init still frees its memory before its end is known, since the kernel waits for every process of its namespace. Nothing above 8 GiB has been measured.
