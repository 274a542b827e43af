"""`process_madvise` with MADV_DONTNEED discards at most 2 GiB less a page, and returns that count. Under `run` it returns the same,
but the remote pages of the rest of that range read as zeros. CONTROL=1 asks for 1 GiB, which the kernel takes whole.

Promise 8: a program never runs on a zeroed page.

Cause (read): crates/access/pager/src/trace/memory/call.rs:132. After a positive count that ends within a range, `Discard::finish`
supposes that the call met a hole, and drops the whole range. The kernel had cut the vector at MAX_RW_COUNT."""
# id: paged-3 at 27a980e6
# expected to fail: `process_madvise` returns a short count, and remote pages beyond that count read as zeros.
# loss: lost data

from compare import compare

compare("short-discard")
