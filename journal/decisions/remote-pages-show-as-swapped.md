# Remote pages show as swapped

## The problem

An evicted page left an empty entry in its page table, which `pagemap` shows just as it does an untouched page. Snapshotters save, and allocators clear, only pages that are present or swapped.
A model tester's program lost most of its snapshot that way, and handed its old data to its next user (field-1).

## The marker

Write-protecting an empty entry through a userfaultfd leaves a *marker*, which `pagemap` and `PAGEMAP_SCAN` report as swapped. The kernel copies it at a fork, moves it with `mremap`,
drops it at a discard, and lets `UFFDIO_COPY` fill over it. A fault on it is an ordinary missing fault.

| Who sets it | Verdict |
| --- | --- |
| The pager, when the evictor has answered | Not built. Its userfaultfd refuses while an event is unread, and the gap would last a whole batch. |
| **The evictor, after each run** | Built. Its own userfaultfd may protect any registered mapping of the address space, and has no events. |

## The gap

We expected that to be all. It passed the tester's script, but a thread that read the map while another paged got a wrong answer within its first 30 reads, in five scenes of five.
The gap between the two calls includes the move's TLB flush. No call turns a present anonymous page into a marker in one step. `mremap` over it would, but ignores pins and splits mappings.

| Option | Verdict |
| --- | --- |
| **Stop the asking call, and pause eviction until it returns** | Built, for `PAGEMAP_SCAN` and `pread`. The gate picks reads by their file. The tracer's filter sees only numbers, so it picks the offsets of addresses from 64 TiB on, and files of over 128 GiB pay for that too. Lower addresses have the offsets of any database's reads. |
| Patch the answer afterwards | It needs the same stop, and a write to the program's memory. |
| **After an `lseek`, keep the process local until the map is closed** | Built, with the hold that FUSE servers already get. Stopping every `read` would cost all programs, and a pause would starve the reader's own faults. |
| Keep every process local that has the map open | Allocators keep it open for life. A traced process would also need a stop at every `open`. |
| Watch the file with inotify | The event comes after the `open`, when a batch may be under way. The usual reader opens, reads and closes. |
| A lease on the file, or a permission event of fanotify | By reading, `/proc` supports neither on current kernels, and neither sees reads. |
| BPF at the kernel's `pagemap_read` | It would cover outsiders. But it may not sleep there, and a spinning reader can hold the core that the evictor needs. |

So a reader outside the task, or a traced one of low addresses, can still miss a page that is leaving. One that has stopped the whole task is safe once eviction has caught up. The promises state that.

## The other ways to ask

| Way | Finding |
| --- | --- |
| `PAGE_IS_WRITTEN` | A marker is never written. A scan that selects by it showed 1,678 of 4,096 pages, so its range is now fetched first. A model tester then found the same in a scan that only reports it. One that also demands present pages, as Wasmtime's does, fetched nothing, [which was wrong](../bugs/pager/a-scan-for-present-pages-missed-remote-ones.md). |
| Soft-dirty bits | A marker has the bit only while its mapping has, which is until somebody clears them. Markers without it are fetched, and a filled page is soft-dirty. |
| `mincore`, `move_pages` | They answer as for swap, with or without a marker. |
| `SEEK_DATA` on shared memory | It needs the file, whose `open` already brings every page back. |
| `Swap` in `smaps` and `status` | The kernel counts only real swap. They are totals, and name no page. |

## What it costs

Each run of evicted pages takes one more call, which was 0.9 µs on a busy machine, and flushes no TLB. One thread incremented a word in each page of 512 MiB under a cap of 128 MiB, and checked every value.
Each access that misses also evicts a page. These are microseconds for each access, as the median and range of five runs, with release builds of db85dd7b and 36e82193 in turn on a quiet machine with 32 cores, through the gate.

| Accesses | Before | After |
| --- | --- | --- |
| In order | 3.61 (3.49 to 3.91) | 3.38 (3.14 to 3.86) |
| At random | 14.95 (13.29 to 15.36) | 15.42 (14.27 to 17.19) |
| In order, with `run` on four cores | 4.31 (3.84 to 4.44) | 4.02 (3.88 to 4.79) |
| At random, with `run` on four cores | 15.51 (15.12 to 15.68) | 15.28 (14.61 to 16.44) |

The processor time of all four, with the rack's, was 113.0 s before and 111.9 s after. Random accesses may be 3% slower, and the rest is noise. A full host and threaded programs were not measured.
