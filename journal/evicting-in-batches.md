# Evicting scattered pages in batches

## The problem

`UFFDIO_MOVE` flushes the TLB for each run of pages. With four threads running it took 24 µs for a scattered page, and 15 µs from
each thread. A thread that is held awake has its interrupts off, so a flush then takes about 100 µs. To keep up with four threads
that each miss every 25 µs, eviction would have 6 µs for a page.

## Options

| Option | Result | Verdict |
| --- | --- | --- |
| Splice the victims into a pipe, and discard them with one call | 2 µs a page in a prototype, which lost 112 of 48,328 direct reads | No. No list of descriptors covers every pin. |
| Free them lazily, copy them, and have the kernel reclaim them | 4.7 µs a page in a prototype, when half of a chunk goes | Chosen. The kernel drops only a page that is clean and has no other reference. |
| Take the copy from the pipe | Not built | A write may replace a shared page after it has been spliced. The pipe only holds the pages, and the copy comes from the mapping. |
| Leave survivors lazily freed, and fetch one that has vanished from its slot | Not built | A pinned page can change without becoming dirty. It would also give "local but missing" two meanings. |
| Make each survivor dirty with a futex operation that adds zero | | Chosen. It is atomic, and fails at once if the page has gone. |
| Keep the userfaultfd's event for discards | Not built | The evictor would wait for an event for each page. Discards are traced instead, with two stops. |

Pages are still moved if their runs are long or few, if they are unwritable, or if they have survived once, since only moving shows a
pin. All of a process's pages are moved in these cases:

- The kernel is older than 6.15, or a seccomp filter forbids one of the calls.
- The host has swap. Paging out a span would write its other pages there, and we found no way round that.
- It has registered memory with an io_uring, which writes through its pins and marks nothing dirty.
- It has anonymous mappings that are not paged, one of which could take a victim's place.

The `scattered` tenant writes by eight routes. With a discard in place of the reclaim, seven lost writes within five seconds. The
eighth uses registered buffers, whose pages are moved.

## What each step gained

These are single runs at 25% local on 16 cores with shared links, in seconds, with threads held. Natively Go takes 0.9, memcached 1.25
and Java 0.9. The machine drifted between rows, and other changes to the rack came in between.

| Step | Go | memcached | Java |
| --- | --- | --- | --- |
| Reclaim, with the clock as it was | 8.1 | 12.9 | Over 25 |
| No write marks, a hand that turns a quarter as often, and survivors left in place | 7.2 | 10.6 | |
| Two reclaimers that sleep on the evictor, and batches of 128 | 6.1 | 8.3 | 21.3 |
| Three reclaimers that page the spans out themselves | 5.9 | | 21.3 |

**A wrong guess:** we expected the first row to be a gain by itself. In one run before threads were held, memcached took 27 times its native
time against 18, although the cap had also begun to cover the overhead. Victims were sparse, and a span costs three flushes and one more
for each 31 victims, where we had counted two. A page now takes the evictor about 8 µs, and 10 if it has to page out too.

| What gained nothing | Result |
| --- | --- |
| A hand that turns half as often again | Go 7.5 s against 7.2, with 2% more faults |
| Lives of up to 24 turns, not 6, for pages that come back soon | Up to 5% fewer faults, and 13 to 19% more time, since victims are sparser |
| Reclaiming nearly everything, with batches of 250 | Java 24.6 s against 20.2, and Go 6.5 against 5.4 |
| No queue for scanned pages | Java 20.2 s against 21.3, and Go 5.4 against 5.9. We kept it for programs that scan, which we did not time again. |
| Leaving writes unanswered while the next batch is taken | Not built. Another reclaimer uses the evictor meanwhile. |

## Programs that fit

Runs of zeros that were filled ahead now go first, if they still hold only zeros. That finds 2,000 to 10,000 pages. The larger loss was
the pager's own memory, which counts against the cap: each reclaimer has a port, rings and a batch of about 4 MiB in all.

| Cap equal to the peak | Go | memcached | Java | Redis |
| --- | --- | --- | --- | --- |
| Up to six reclaimers with batches of 256: overhead in pages · slowdown | 11,000 · 2.2 | 9,400 · 1.6 | 15,100 · 2.4 | 9,100 · 1.35 |
| Two with batches of 128 | 3,200 · 1.8 | 2,600 · 1.2 | 7,800 · 2.1 | 2,000 · 0.9 |

## What is left

- Java is still bound by eviction. It evicts 1.8 to 2 million pages for 800,000 faults, and its overhead takes a quarter of its cap.
- Direct reads on CIFS pin their pages and never mark them dirty, so such a descriptor stops eviction, as on NFS. Moving would be safe.
- A ring that was made outside the task could discard memory with no call that the tracer sees. Its remote pages would keep their contents.
- A discard of one page took 89 and 119 µs, against 15 and 17 with the event. One stop would do for a range with no remote page, if the
  evictor were kept away from it until the call had ended.
