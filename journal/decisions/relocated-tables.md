# Paging the loader's relocated tables

## The problem

Once the cap covered all that a task costs its host, a clang build at 25% local went from 4.9 to 10.8 times its native time. We blamed the
compressed cache, then the lost write marks, then the classing of writes as scans. Counters showed the cause in one run: under a cap of
12,544 pages, four compilers had 11,500 that were not paged. Paged memory was down to its floor, a quarter of the cap.

They were the tables that the dynamic loader relocates and then makes read-only: 7.4 MiB in `libLLVM` and 2.5 in `libclang-cpp`, for each process.
They are written pages of a private file mapping, and a userfaultfd cannot be asked for missing pages there.

## Options

| Option | Verdict |
| --- | --- |
| Leave them out of the cap, as before | No. The cap would be untrue. |
| Turn every writable private file mapping into anonymous memory as it is made | No. It reads whole files, charges clean pages, and changes what a discard restores. |
| Copy them at the loader's `mprotect` | Not built. Each start of clang would pay for 2,500 pages, also where everything fits. |
| Have the tracer store them, and map an empty range in their place | Not built. The tracer must not wait for the rack, and a failed registration would leave zeros. |
| **Have the stub copy them once the task has had to evict, and page the copy** | Chosen. If any step fails, nothing has changed. |

Only a process with one thread is treated, since another thread could unmap the library between the look and the copy. Only a read-only mapping that follows
code from the same file is, since a program may write a mapping of its own and later discard it to get the file's contents back.

Unwritable pages are evicted by `mremap`, at 450 to 800 µs for each run. So one that comes back now lives as long as the clock allows, and is kept out of the
batches that are reclaimed, where it had sent all the pages after it down the slow path.

## What it gained

Four clang processes at 25% local, single runs: 33.2 s and 1,445,000 faults before, and 9.7 s and 566,000 after. Natively they take 1.6 s. The first run also lacked the
[smaller buffers](evicting-in-batches.md#a-second-pass), which gave back 400 pages. The copies gave back 10,300.

That copy [was removed](../bugs/pager/copied-relocation-tables-read-as-zeros.md): an old order to evict could take its pages, and a discard gave zeros.

## A second copy, without those faults

Without it, the benchmark's clang build at 25% local had 40 MiB of tables under a cap of 58, and took 6.9 million faults.

| Option | Verdict |
| --- | --- |
| Leave the file mapped, and have its missing pages reported | The kernel does that only for anonymous and shared memory. A guard page raises SIGSEGV, which the gate cannot hold back. |
| A private mapping of a memfd | Not built. It would have a name in `maps`, though not the file's. But `UFFDIO_MOVE` takes only anonymous pages, so it needs an eviction of its own. |
| Map the file again before any call that could tell | Not built. It must fetch every page at a call's entry, where the gate's wait is bounded. |
| **The table remembers the file, and a page without contents is filled from it** | Built. It needs no order among threads, and follows forks and moves with the rest of the table. |

Eviction is paused from before the copy is mapped until it is registered, so no order can be waiting for its addresses. A page of zeros in a copy is stored like any other, and read-ahead
skips those that are in the file. The copy is made whole and at once, so that only a discard or a growth ever makes a fault server read a file. Its pages start with no lifetime.

The same build then took 2.06 million faults, in one run each. Leaving the tables out of the cap altogether had given 1.8 million. The benchmark's rustc gains nothing: its tables are 16 MiB under a cap of 224.

On eight quiet cores, in single runs of `bench-tenants.py slowdown`, that build took 18.8 times its native time before, and 5.3 times after. The second run also had the
pager's cheaper faults, which alone took rustc from 11.2 to 7.4.

A copy cannot show its file in `maps`, or lose its pages when that is truncated. So only a loader's tables are copied: read-only, mostly written, and after code from the same file, whose truncation is fatal anyway.
A writable mapping could also be the buffer of I/O in flight.

`relocated.c` checks writes, discards beside a reader, moves, growth, guards, forks and `/proc/self/mem` against a native run.

## Libraries that a threaded process loads

Python loads DataFusion after Arrow has started a thread, so 3.7 MiB of tables stayed local. Stopping every other thread for the copy would interrupt their calls.
But a library is its loader's alone until `dlopen` returns. So a threaded process now copies the one table that an `mprotect` has just made read-only, if that call came from glibc's loader.
A program's own `mprotect` does not count, since a collector's write barrier races with other threads on purpose. musl's loader is its C library, so it cannot be told apart.

## Only written pages, and no file

The copy of a whole table had two faults. Its unwritten pages missed later writes to the file (gate-5), and a growth past the file's end ended the task where the kernel gives `EFAULT` (gate-6).
Both came from pretending to be a file's mapping, as had an earlier one, in which two files of an overlay were taken for one (gate-4).

A written page no longer follows its file, so its copy needs no file. The stub now copies only runs of written pages, which `PAGEMAP_SCAN` finds. In `libLLVM` those are 1,903 of 1,908 pages, in four runs.
The pager's open files, their limit of 48, the list of file systems that a fault server may read, and all filling from files are gone. Tables of deleted files and on network file systems are now paged too.

| What to do about a discard or a growth of a copy | Verdict |
| --- | --- |
| Keep the file for those | No. It is the mechanism that had three bugs, for a program that would lose its relocations. |
| Refuse the call | Not built. The gate cannot refuse a call that has become overdue, so it needs the next row as well. |
| **End the task when such a page is used** | Built. It is one test in the fault server, and a discard that is never read costs nothing. |

`relocated.c` checked that seven such scenes gave the file's bytes. It now checks that each ends the task with that cause, and that none reads zeros.

## What is left

Java has 10 MiB of such pages in its class archive, which stays writable while many threads run. It still pays for them.

A table is written before it can be copied, so each start of clang still takes the task about 10 MiB past its cap for a moment.

Under 200 KiB of each clang's copies stays local, and 11 MiB of the cap is other overhead: 6.5 the pager's, and about 1 for each process. What is left is misses in four heaps that do not fit together.
Running fewer compilers at once shows what load control between processes could gain. These are single runs of that build, on a busy machine:

| Cap | Faults with `-j4` | `-j2` | `-j1` |
| --- | --- | --- | --- |
| 117 MiB | 391,000 | 15,000 | |
| 58 MiB | 2,078,000 | 581,000 | 90,000 |

With idle cores that gains little, since one compiler takes four times as long as four. On a full host it would save nearly all of a build's paging at 50% local. The pager could hold a process by
leaving its faults unanswered. It would have to spare servers, let a held process go on when the others block, and bound each hold. [That has since been built](processes-take-turns.md).
