# A page in swap was taken for absent

Ids: stock-1, stock-3, stock-4. A model tester found them at 27a980e6, on Linux 6.12 with swap.

A blocking `writev` was cut short, a dead thread's robust mutex stayed locked, and a read of `/proc/self/mem` never returned.

**Cause.** The pager asked `pagemap` whether a page was present, when it meant whether the kernel has it. A page in swap was so taken for a file's page, which it dare not read, or for one that was still to come.

**Fix.** `page_map::is_local` is the one test: present, or swapped and not write-protected, which is how an eviction's marker differs. Every test for presence was read:

| Place | What swap did | Now |
| --- | --- | --- |
| Reading a call's arguments, a robust list or a seccomp filter | The word was not read. | It is. |
| Waiting for kept pages | It waited for ever. | They count as there. |
| A page that is touched again just after a discard | It left the table. | It stays. |
| Guard pages after a failed call, and after a move | A page in swap was taken for one. | `PAGE_IS_GUARD` tells them apart. A kernel that has guard pages but not that flag, as 6.13 and 6.14, still cannot. |
| The search of shared memory for a dead thread's lock words, if its list is broken | A page in swap is skipped. | Unchanged. `pagemap` shows nothing for such a page, and reading every page would fill the whole mapping. |

**`UFFDIO_MOVE` and swap.** The tester's lead is right. The kernel's history has "mm: fix kernel BUG when userfaultfd_move encounters swapcache" (c50f8e6053b0, of early 2025) and
"mm: userfaultfd: fix race of userfaultfd_move and swap cache" (June 2025), both sent to the stable kernels. The releases are from memory: 6.14 and 6.12.20, and 6.16 and 6.12.37.
Eviction now reads a writable page back from swap before it moves it, which it had to do afterwards anyway. That leaves a page that is swapped out in between, and read-only pages. No old kernel was tried.

**Cost.** The tracer may wait for swap while it reads a word.

**Tests.** The three `stock/with-swap-a-*` scripts, which held in all five variants in the guest. In CI only a unit test of `is_local` covers them.
