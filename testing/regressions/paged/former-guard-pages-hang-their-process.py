"""A program maps memory a MiB at a time, puts guards on each piece and removes them before it uses that. It stops for good once it
has filled its cap. CONTROL=1 installs no guards.

Promise 8: a program gets its native answers. Promise 10: nothing waits without saying why.

Cause (read, and the hung task has nothing remote): crates/access/paging/src/memory/copies.rs:31 takes guard pages out of `mapped`,
and MADV_GUARD_REMOVE is not followed. So `mapped_pages` stays small, and crates/access/pager/src/trace/attach/evictor.rs:49 never
starts an evictor."""
# id: paged-5 at 27a980e6
# expected to fail: The process stops silently at its cap, with nothing remote.

from compare import compare

compare("pieces")
