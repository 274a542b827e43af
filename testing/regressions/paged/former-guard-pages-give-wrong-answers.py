"""Pages that were once guard pages are paged, but are not fetched for the calls that cannot wait. PAGEMAP_SCAN reports none of them
as written once they are remote, so a snapshotter would miss them. /proc/self/mem gives EIO, and FUTEX_WAKE_OP and an `mremap`
of two mappings give EFAULT. CONTROL=1 installs no guards.

Promise 8, and docs/compatibility.md under "Asking the kernel about pages" and "Calls that fail".

Cause (read): crates/access/paging/src/memory/copies.rs:31 takes guard pages out of `mapped` for good. That set is tested in
evict/inquiry.rs:47, memory/local.rs:42 and :81, and crates/access/pager/src/trace/memory/plan.rs:53."""
# id: paged-6 at 27a980e6
# expected to fail: `PAGEMAP_SCAN` shows 0 of 1,024 written pages. `/proc/self/mem` gives `EIO`. `FUTEX_WAKE_OP` and an `mremap` of two mappings give `EFAULT`.
# loss: wrong answer

from compare import compare

compare("scan", "former-guards")
