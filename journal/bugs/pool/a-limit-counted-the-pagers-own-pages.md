# A limit ended programs that fit in it natively (use-6, use-7, pool-3, pool-8, pool-9)

Found by a model tester, and fixed by a model.

**How it showed.** `memory_max` ended a Redis of 160 MiB under 230 at `BGSAVE`, a sparse table of 180 MiB under 256, and a program that had locked 180 MiB and forked.

**Cause.** The count added up the pager's tables. Those have guessed pages of zeros, a copy for each forked process that has fetched a page, and a locked page once more in the child. The kernel's count in the cgroup has the first two as well.

**Fix.** When the tables are over the limit, the pages are counted by their contents: zeros not at all, and equal pages at one address of several processes once. Samples of growing size keep that quick for a large program.
Remote slots always count for half, so that workers which write the same are still bounded. And any cap stays a sixteenth below what the cgroup has room for, so the kernel's count never fills with the pager's pages.
Counting a slot once would not have done: a page that is evicted before its other process has an evictor is stored twice.

**What failed.** Pages were first compared only within a family of forks. The spaces of a service that has moved have none, so its workers were still ended in three runs of five.

Under load, the locked fork was still ended once in three runs. By reading, a child that was being forked or was exiting could not be read, and its pages then counted as its own. They no longer count. No test hits that moment on purpose.

**Cost.** Zeros that a program has really written count only while they are pinned, or against the cgroup. A program within a sixteenth of its limit pages a little. A container that outgrows its limit is now always ended whole, where under a cap above the limit the kernel used to kill one process.

**Tests.** `use/memory-max-kills-a-service-that-reads-forked-pages.py`, and in `pool`, `guessed-pages-pass-the-memory-limit.py`, `a-fork-counts-locked-memory-twice.py` and `a-limit-counts-only-what-the-program-would-have-natively.py`.
